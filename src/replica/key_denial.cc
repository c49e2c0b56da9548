#include "replica/key_denial.h"

#include <fmt/ranges.h>

#include "base/revocation.h"

namespace clustermap::replica {

bool writes_only_revocations(const pb::Command& command) {
  pb::WriteSet write_set;
  return write_set.ParseFromString(command.body()) && std::ranges::all_of(write_set.writes(), [](const auto& write) {
           return write.key().starts_with(kRevocationPrefix);
         });
}

std::set<std::string> list_denied_keys(const pb::Command& command) {
  std::set<std::string> keys;
  pb::WriteSet write_set;
  if (command.kind() != pb::Command::REPAIR || !write_set.ParseFromString(command.body())) return keys;
  for (const pb::Write& write : write_set.writes()) {
    if (!write.has_value() || !write.key().starts_with(kRevocationPrefix)) continue;
    std::string subject = write.key().substr(kRevocationPrefix.size());
    if (is_key_sha256(subject)) keys.insert(std::move(subject));
  }
  return keys;
}

Status check_key_denial(const Context& context, const std::set<std::string>& denied_keys,
                        const std::function<bool(MemberId)>& has_working_disk) {
  const RecordReader& records = context.sequencer.get_store().get_installed_records();
  std::vector<std::string> losses;
  size_t remaining_count = 0;
  for (const pb::PaxosMember& member : context.core.get_configuration().members()) {
    if (member.learner()) continue;
    const pb::MemberStatus& status = context.members.get_status(member.id());
    if (denied_keys.contains(status.key_sha256()) || records.find_record(make_revocation_key(status.key_sha256()))) {
      losses.push_back(fmt::format("member {} presents a denied key", member.id()));
    } else if (!context.is_reachable(member.id()) || (status.state() != "leader" && status.state() != "follower")) {
      losses.push_back(fmt::format("member {} is unreachable or does not vote", member.id()));
    } else if (!has_working_disk(member.id())) {
      losses.push_back(fmt::format("member {} does not sync the log to its disk", member.id()));
    } else if (status.key_sha256().empty()) {
      losses.push_back(fmt::format("member {} does not report its key", member.id()));
    } else {
      ++remaining_count;
    }
  }
  if (remaining_count >= context.get_majority_size()) return {};
  return Error{
      ErrorCode::kWouldLoseQuorum,
      fmt::format(
          "{} voters would remain, and a quorum needs {}: {}; issue new certificates or repair those members first",
          remaining_count, context.get_majority_size(), fmt::join(losses, ", "))};
}

}  // namespace clustermap::replica
