// Warnings about the map. The gateway polls them, so they come from counters and indexes, not from a daemon scan.
#include <map>
#include <set>

#include "module/queries/query.h"

namespace clustermap::module {
namespace {

constexpr size_t kMaxFlagWarningCount = 100;

void write_warning(map::JsonWriter& writer, std::string_view code, std::string_view message, std::string_view remedy) {
  writer.begin_object();
  writer.write_field("code", code);
  writer.write_field("message", message);
  writer.write_field("remedy", remedy);
  writer.end_object();
}

// Counts the failure domains in which the pool has an active daemon, up to the pool's size.
size_t count_domains(const fb::Pool& pool) {
  const std::string_view device_class = map::to_view(pool.device_class());
  const std::string prefix = concatenate_text(kActiveIndexPrefix, device_class, device_class.empty() ? "" : "/");
  std::set<std::string> domains;
  for (auto key = HostRecords::seek_key(prefix); key && domains.size() < pool.size();) {
    key->resize(key->rfind('/'));
    if (pool.failure_domain() == fb::FailureDomain::Rack) key->resize(key->rfind('/'));
    domains.insert(key->substr(key->rfind('/')));
    // Skips the other daemons of this domain.
    key = HostRecords::seek_key(prefix, *key + static_cast<char>('/' + 1));
  }
  return domains.size();
}

Status write_pool_warnings(const Query& query) {
  std::map<std::tuple<std::string, fb::FailureDomain, uint32_t>, size_t> domain_counts;
  return visit_decoded<fb::Pool>(query.records, map::kPoolPrefix, [&](std::string_view, const fb::Pool& pool) {
    const auto [entry, is_new] =
        domain_counts.try_emplace({std::string(map::to_view(pool.device_class())), pool.failure_domain(), pool.size()});
    if (is_new) entry->second = count_domains(pool);
    if (entry->second >= pool.size()) return Status();
    write_warning(
        query.writer, "pool_unsatisfiable",
        concatenate_text("pool ", map::to_view(pool.name()), " needs ", pool.size(),
                         pool.failure_domain() == fb::FailureDomain::Rack ? " racks" : " hosts",
                         " with a daemon of its device class that is in with nonzero weight, and has ", entry->second),
        "add or mark in daemons in more failure domains, or lower the pool's size");
    return Status();
  });
}

void write_daemon_warnings(const Query& query) {
  const fb::TotalsT totals = read_totals(query.records);
  if (totals.active_down_count > 0) {
    write_warning(
        query.writer, "daemons_down",
        concatenate_text(totals.active_down_count, " of ", totals.daemon_count, " daemons are down but still in"),
        "list them with /v1/daemons?up=false&in=true, then restart them or send daemon.mark_out");
  }
  if (uint64_t{totals.active_count} * 100 < totals.daemon_count * kMinInPercent) {
    write_warning(query.writer, "low_in_ratio",
                  concatenate_text("only ", totals.active_count, " of ", totals.daemon_count,
                                   " daemons are in with nonzero weight, so none is marked out automatically"),
                  "boot or mark in the other daemons, or send daemon.remove for those that are retired");
  }
}

void write_flag_warnings(const Query& query) {
  size_t flag_count = 0;
  query.records.scan_records(map::kFlagPrefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* flag = map::decode_record<fb::Flag>(value)) {
      write_warning(query.writer, "flag_set",
                    concatenate_text("flag ", map::to_view(flag->flag()), " is set on ", map::to_view(flag->scope())),
                    "send flag.unset when the maintenance is finished");
    }
    return ++flag_count < kMaxFlagWarningCount;
  });
}

Status read_health(const Query& query) {
  query.writer.write_key("warnings").begin_array();
  RETURN_IF_ERROR(write_pool_warnings(query));
  write_daemon_warnings(query);
  write_flag_warnings(query);
  query.writer.end_array();
  return {};
}

}  // namespace

const Route kHealthRoute{"/v1/health", {}, read_health};

}  // namespace clustermap::module
