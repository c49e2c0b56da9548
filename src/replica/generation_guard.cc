#include "replica/generation_guard.h"

#include <fmt/format.h>

#include "protocol/framing.h"
#include "protocol/generation_records.h"
#include "replica/node.h"

namespace clustermap::replica {
namespace {

// A pb::GenerationStamp. It tells a restarted member whose rows its unfinished copy has.
constexpr const char* kBindingKey = "generation";
// Members send their status far more often.
constexpr Duration kForeignPeerLifetime = std::chrono::seconds(3);

Generation get_generation(const pb::GenerationStamp& stamp) {
  return decode_generation(stamp.generation()).value_or(Generation());
}

std::string describe_generation(const std::string& encoded_generation) {
  return encoded_generation.empty() ? "a map without a generation" : "generation " + encoded_generation;
}

// Bounds the reads of one message. Older results count, whoever their principal is.
constexpr uint64_t kMaxScannedBlockCount = 16;

bool is_controller(std::string_view principal) {
  return principal == kControllerPrincipal || principal == kPeeringPrincipal;
}

CommandIndex find_last_user_result(const store::History& history) {
  const pb::SeriesRange& range = history.get_range(store::Series::kResults);
  CommandIndex command_index = 0;
  for (uint64_t age = 1; age <= std::min(kMaxScannedBlockCount, range.end() - range.first()); ++age) {
    const std::string row = history.read_row(store::Series::kResults, range.end() - age);
    const auto block = store::parse_row<pb::ResultBlock>(std::string_view(row).substr(store::kNumberBytes));
    for (int index = block.results_size() - 1; index >= 0; --index) {
      const pb::CommandResult& result = block.results(index);
      if (!is_controller(result.principal())) return result.command_index();
      command_index = result.command_index() - 1;
    }
  }
  return command_index;
}

std::optional<ResultPosition> find_pending_results(const paxos::Core& core, const Sequencer& sequencer) {
  std::optional<ResultPosition> position;
  const auto is_of_controller = [&](CommandIndex index) {
    return index <= sequencer.get_accepted_index() && is_controller(sequencer.get_command(index).command->principal());
  };
  for (uint64_t log_index = sequencer.get_store().get_state().applied_index() + 1; log_index <= core.get_last_index();
       ++log_index) {
    const paxos::EntryPointer entry = core.get_entry(log_index);
    pb::LogPayload payload;
    if (!entry || Sequencer::holds_commands(*entry) || !parse_message(entry->payload(), payload)) continue;
    const pb::Results& results = payload.results();
    for (int offset = 0; offset < results.executions_size(); ++offset) {
      const CommandIndex index = results.first_command_index() + offset;
      if (index > (position ? position->command_index : sequencer.get_installed_index()) && !is_of_controller(index))
        position = {index, results.sealed_epoch() + 1, results.chain_hash()};
    }
  }
  return position;
}

// Whether the restore has every result of the member that may have been acknowledged, or its operator has seen it.
bool has_all_results(const pb::Ancestry::Source& source, const GenerationFacts& own) {
  const auto is_listed = [&](const ResultPosition& results) {
    return std::ranges::count(source.chain_hashes(), results.chain_hash) > 0;
  };
  const ResultPosition& installed = own.installed_results;
  // A cache shows only epochs.
  const bool has_commands = source.command_index() == 0 || installed.command_index <= source.command_index();
  if (!is_listed(installed) && (installed.epoch > source.epoch() || !has_commands)) return false;
  // As in an election, the greater log has every chosen entry of the other.
  if (!own.pending_results || own.last_position <= std::pair(source.last_ballot(), source.last_log_index()))
    return true;
  const ResultPosition& pending = *own.pending_results;
  return is_listed(pending) || pending.epoch <= source.epoch() || pending.command_index <= source.command_index();
}

}  // namespace

PeerRelation relate_peer(const GenerationFacts& own, const pb::GenerationStamp& peer) {
  using enum PeerRelation;
  if (own.stamp.generation() == peer.generation()) return kCompatible;
  if (peer.generation().empty()) return own.stamp.is_restored() ? kForeign : kCompatible;
  if (own.stamp.generation().empty()) {
    if (!own.has_log && !own.is_bound) return kAdoptable;
    const bool has_partial_copy = own.is_bound && own.position.epoch() == 0;
    if (!peer.is_restored() && !has_partial_copy) return kCompatible;
  }
  if (get_generation(peer).number <= get_generation(own.stamp).number) return kForeign;
  if (own.is_restoring && peer.is_restored()) return kSuperseding;
  if (own.may_reach_majority) return kForeign;
  if (!own.has_voted) return kSuperseding;
  const bool is_kept =
      descends_from(peer.ancestry(), own.position) && has_all_results(*find_source(peer.ancestry(), own.position), own);
  return is_kept ? kSuperseding : kForeign;
}

GenerationGuard::GenerationGuard(const Context& context, store::WriteBuffer& buffer,
                                 const std::optional<pb::GenerationStamp>& adopted_stamp)
    : context_(context), buffer_(buffer) {
  if (adopted_stamp) {
    bind_store(*adopted_stamp);
  } else if (const auto row = buffer.find_row(store::Table::kState, kBindingKey)) {
    is_bound_ = parse_message(*row, stamp_);
  }
  update_stamp();
}

void GenerationGuard::update_stamp() {
  const RecordReader& records = context_.sequencer.get_store().get_installed_reader();
  if (!has_generation(records)) return;
  stamp_.set_generation(encode_generation(read_generation(records)));
  *stamp_.mutable_ancestry() = read_ancestry(records);
  stamp_.set_is_restored(!stamp_.ancestry().sources().empty());
}

void GenerationGuard::bind_store(const pb::GenerationStamp& stamp) {
  stamp_ = stamp;
  is_bound_ = true;
  buffer_.put_row(store::Table::kState, kBindingKey, stamp.SerializeAsString());
}

GenerationFacts GenerationGuard::collect_facts() const {
  const paxos::Core& core = context_.core;
  const store::StateStore& store = context_.sequencer.get_store();
  GenerationFacts facts{.stamp = stamp_,
                        .is_bound = is_bound_,
                        .is_restoring = is_restoring(store.get_installed_reader()),
                        .has_log = core.get_last_index() > 0,
                        .has_voted = !core.has_only_fetched_entries()};
  facts.position.set_generation(encode_generation(read_generation(store.get_installed_reader())));
  facts.position.set_epoch(store.get_state().epoch());
  facts.position.set_hash(store.get_state().hash());
  facts.position.set_sections(kPublishedSections);
  const auto is_voting = [&](MemberId id) {
    if (id == context_.member_id) return core.get_state() != paxos::State::kRecovering;
    const paxos::PeerStatus status = core.get_peer_status(id);
    return status.is_reachable && !status.is_recovering;
  };
  facts.may_reach_majority = (facts.has_log && paxos::has_majority(core.get_configuration(), is_voting)) ||
                             (facts.has_voted && context_.now < context_.settings.paxos.recovery_timeout);
  if (facts.may_reach_majority) return facts;
  facts.installed_results = {find_last_user_result(store.get_history()), store.get_installed_epoch(),
                             store.get_state().chain_hash()};
  facts.pending_results = find_pending_results(core, context_.sequencer);
  if (facts.pending_results)
    facts.last_position = {core.get_entry(core.get_last_index())->ballot(), core.get_last_index()};
  return facts;
}

bool GenerationGuard::admit_message(MemberId sender_id, const pb::GenerationStamp& sender_stamp,
                                    const pb::PeerMessage& message) {
  const bool is_first_copy = message.has_transfer_chunk() && context_.sequencer.get_store().get_state().epoch() == 0;
  if (sender_stamp.generation() == stamp_.generation()) {
    if (is_first_copy && !is_bound_) bind_store(sender_stamp);
    return true;
  }
  const PeerRelation relation = relate_peer(collect_facts(), sender_stamp);
  if (relation == PeerRelation::kAdoptable) bind_store(sender_stamp);
  if (relation == PeerRelation::kSuperseding) superseding_stamp_ = sender_stamp;
  if (relation == PeerRelation::kForeign) foreign_peers_[sender_id] = {sender_stamp.generation(), context_.now};
  // Without a state, a request has no chain hash by which a sender that knows no generation could detect another log.
  if (is_first_copy && sender_stamp.generation().empty()) return false;
  return relation == PeerRelation::kCompatible || relation == PeerRelation::kAdoptable;
}

void GenerationGuard::add_warnings(pb::ReplicaStatus& status) const {
  for (const auto& [id, peer] : foreign_peers_) {
    // An empty peer names no generation until it has received this member's.
    if (context_.now - peer.message_time >= kForeignPeerLifetime || context_.is_reachable(id)) continue;
    add_warning(status, "generation_conflict",
                fmt::format("member {} has {}, and this member has {}, so they ignore each other", id,
                            describe_generation(peer.generation), describe_generation(stamp_.generation())),
                "the member with the lower number has missed a restore, and has later changes or a quorum: restore "
                "again with its store as an input, or stop it, move its data/ away and start it");
  }
}

}  // namespace clustermap::replica
