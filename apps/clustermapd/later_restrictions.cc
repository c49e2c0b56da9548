#include "later_restrictions.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <map>

#include "base/features.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::server {
namespace {

constexpr size_t kMaxListedNames = 10;

// By key.
using Records = std::map<std::string, std::string>;

template <typename Table>
void visit_tables(const RecordSet& records, std::string_view prefix, const auto& visitor) {
  records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    if (const auto* record = map::decode_record<Table>(value)) visitor(key, value, *record);
    return true;
  });
}

// Each restore leaves a record, so two histories diverge at the source of the earliest restore that only one of them
// has. Returns the last command index that both contain, which is 0 if that source is unknown.
uint64_t find_last_shared_index(const RecordSet& restored, const SurvivingRecords& survivor) {
  uint64_t last_index = survivor.command_index;
  const auto visit_restores = [&last_index](const RecordSet& records, const RecordSet& other_records) {
    records.scan_records(map::kLostPoolIdsPrefix, {}, [&](std::string_view key, std::string_view) {
      if (other_records.find_record(key)) return true;
      const auto source =
          records.find_record(map::join_parts({kRestoreSourceKeyPrefix, key.substr(map::kLostPoolIdsPrefix.size())}));
      uint64_t source_index = 0;
      last_index =
          std::min(last_index, source && absl::SimpleAtoi(std::string(*source), &source_index) ? source_index : 0);
      return true;
    });
  };
  visit_restores(restored, survivor.records);
  visit_restores(survivor.records, restored);
  return last_index;
}

std::map<std::string, Records> group_tokens(const RecordSet& records) {
  std::map<std::string, Records> tokens_by_name;
  visit_tables<fb::Token>(records, map::kTokenPrefix, [&](auto key, auto value, const fb::Token& token) {
    tokens_by_name[token.name()->str()].emplace(key, value);
  });
  return tokens_by_name;
}

class RestrictionFinder {
 public:
  RestrictionFinder(const SurvivingRecords& restored, std::span<const SurvivingRecords> survivors,
                    CommandIndex first_index)
      : restored_(restored), first_index_(first_index) {
    for (const SurvivingRecords& survivor : survivors) {
      survivors_.push_back(
          {&survivor, find_last_shared_index(restored.records, survivor), group_tokens(survivor.records)});
    }
    std::ranges::sort(survivors_, std::greater(),
                      [](const Survivor& survivor) { return survivor.state->command_index; });
  }

  void restrict_tokens() {
    for (const auto& [name, tokens] : group_tokens(restored_.records)) {
      uint64_t version = 0;
      for (const auto& [key, value] : tokens)
        version = std::max(version, map::decode_record<fb::Token>(value)->version());
      const auto get_tokens = [&name](const Survivor& survivor) {
        const auto entry = survivor.tokens_by_name.find(name);
        return entry == survivor.tokens_by_name.end() ? Records() : entry->second;
      };
      const Survivor* survivor =
          find_survivor(version, [&](const Survivor& other) { return get_tokens(other) != tokens; });
      if (survivor == nullptr) continue;
      const Records later_tokens = get_tokens(*survivor);
      for (const auto& [key, value] : tokens) add_write(writes_, key, std::nullopt);
      for (const auto& [key, value] : later_tokens) add_write(writes_, key, value);
      if (later_tokens.empty()) add_write(writes_, map::join_parts({map::kOwnerPrefix, name}), std::nullopt);
      names_[later_tokens.empty() ? "tokens that stay revoked" : "tokens that keep their later secret"].push_back(name);
    }
  }

  void restrict_clients() {
    visit_changes<fb::Client>(map::kClientPrefix, [&](std::string_view key, const RecordSet& later_records) {
      const auto* later = map::find_decoded<fb::Client>(later_records, key);
      names_[later == nullptr ? "clients that stay revoked" : "clients that keep their later keys and restrictions"]
          .emplace_back(key.substr(map::kClientPrefix.size()));
      if (later == nullptr) return add_write(writes_, key, std::nullopt);
      fb::ClientT client = map::unpack_record(*later);
      client.version = first_index_;
      std::erase_if(client.grants, [&](const fb::Grant& grant) {
        return !restored_.records.find_record(map::make_pool_key(grant.pool_id()));
      });
      add_write(writes_, key, map::encode_record(client));
      const std::string feature_key = make_feature_key(Feature::kClientAssignment);
      if (client.is_assigned && !restored_.records.find_record(feature_key)) {
        add_write(writes_, feature_key, later_records.find_record(feature_key));
      }
    });
  }

  void restrict_agents() {
    visit_changes<fb::Agent>(map::kAgentPrefix, [&](std::string_view key, const RecordSet& later_records) {
      names_["agents that stay removed or keep their later key"].emplace_back(key.substr(map::kAgentPrefix.size()));
      add_write(writes_, key, later_records.find_record(key));
    });
  }

  // The later key would boot an empty disk as if it had the data, so the operator must repeat the command.
  void restrict_daemons(int64_t time_ms) {
    visit_tables<fb::Daemon>(restored_.records, map::kDaemonPrefix, [&](auto key, auto, const fb::Daemon& record) {
      const auto has_other_key = [&](const Survivor& survivor) {
        const auto* later = map::find_decoded<fb::Daemon>(survivor.state->records, key);
        const std::string_view later_key = later == nullptr ? "" : map::to_view(later->public_key());
        return survivor.state->epoch != 0 && later_key != map::to_view(record.public_key());
      };
      if (record.public_key() == nullptr || find_survivor(record.version(), has_other_key) == nullptr) return;
      fb::DaemonT daemon = map::unpack_record(record);
      daemon.version = first_index_;
      daemon.public_key.clear();
      if (std::exchange(daemon.up, false)) daemon.down_since_ms = time_ms;
      daemon.down_reason = fb::DownReason::Replaced;
      add_write(writes_, key, map::encode_record(daemon));
      names_["daemons that have no key until you repeat their replacement or removal"].push_back(
          std::to_string(daemon.id));
    });
  }

  // Only the newest survivor of each history counts, because it knows which fences were lifted.
  void add_fences() {
    Records entries;
    for (auto survivor = survivors_.begin(); survivor != survivors_.end(); ++survivor) {
      const auto is_successor = [&](const Survivor& newer) {
        return newer.state->epoch != 0 &&
               find_last_shared_index(newer.state->records, *survivor->state) == survivor->state->command_index;
      };
      if (survivor->state->epoch <= restored_.epoch || std::any_of(survivors_.begin(), survivor, is_successor))
        continue;
      visit_tables<fb::BlocklistEntry>(
          survivor->state->records, map::kBlocklistPrefix, [&](auto key, auto value, const fb::BlocklistEntry& entry) {
            const auto* known = map::find_decoded<fb::BlocklistEntry>(restored_.records, key);
            if (known == nullptr || known->version() < entry.version()) entries.emplace(key, value);
          });
    }
    for (const auto& [key, value] : entries) {
      add_write(writes_, key, value);
      names_["later blocklist entries"].push_back(key.substr(map::kBlocklistPrefix.size()));
    }
  }

  LaterRestrictions take_restrictions() {
    LaterRestrictions restrictions{std::move(writes_), {}};
    for (const auto& [title, names] : names_) {
      restrictions.descriptions.push_back(
          fmt::format("{} ({}): {}{}", title, names.size(),
                      fmt::join(std::span(names).first(std::min(names.size(), kMaxListedNames)), ", "),
                      names.size() > kMaxListedNames ? ", ..." : ""));
    }
    return restrictions;
  }

 private:
  struct Survivor {
    const SurvivingRecords* state;
    uint64_t last_shared_index;
    std::map<std::string, Records> tokens_by_name;
  };

  // Returns the newest survivor whose history had the record of `version` and has changed it. In another history, the
  // absence of a record is no revocation. A repair writes version 0.
  const Survivor* find_survivor(uint64_t version, const auto& has_changed) const {
    const uint64_t command_index = version == 0 ? uint64_t{restored_.command_index} : version;
    const auto survivor = std::ranges::find_if(survivors_, [&](const Survivor& candidate) {
      return command_index <= candidate.last_shared_index && has_changed(candidate);
    });
    return survivor == survivors_.end() ? nullptr : &*survivor;
  }

  // Calls `visitor` with the key of each published record that a survivor has changed, and that survivor's records.
  template <typename Table>
  void visit_changes(std::string_view prefix, const auto& visitor) const {
    visit_tables<Table>(restored_.records, prefix, [&](auto key, auto value, const Table& record) {
      const Survivor* survivor = find_survivor(record.version(), [&](const Survivor& candidate) {
        return candidate.state->epoch != 0 && candidate.state->records.find_record(key) != value;
      });
      if (survivor != nullptr) visitor(key, survivor->state->records);
    });
  }

  const SurvivingRecords& restored_;
  CommandIndex first_index_;
  std::vector<Survivor> survivors_;  // The newest is first.
  Writes writes_;
  std::map<std::string_view, std::vector<std::string>> names_;  // By what happened to them.
};

}  // namespace

LaterRestrictions find_later_restrictions(const SurvivingRecords& restored, std::span<const SurvivingRecords> survivors,
                                          CommandIndex first_index, int64_t time_ms) {
  RestrictionFinder finder(restored, survivors, first_index);
  finder.restrict_tokens();
  finder.restrict_clients();
  finder.restrict_agents();
  finder.restrict_daemons(time_ms);
  finder.add_fences();
  return finder.take_restrictions();
}

}  // namespace clustermap::server
