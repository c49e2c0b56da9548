// Warnings about the map. The gateway polls them, so they come from counters and indexes, not from a daemon scan.
#include "map/flags.h"
#include "map/placement_rule.h"
#include "module/capacity.h"
#include "module/failure_domains.h"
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

bool has_several_sites() {
  auto key = HostRecords::seek_key(kSiteIndexPrefix);
  if (!key) return false;
  key->resize(key->rfind('/'));
  return HostRecords::seek_key(kSiteIndexPrefix, *key + static_cast<char>('/' + 1)).has_value();
}

// A pool that its operator has confined to one site is not meant to survive that site.
void write_site_loss_warning(const Query& query, DomainCounter& counter, const fb::Pool& pool) {
  if (flatbuffers::VectorLength(pool.sites()) == 1) return;
  const size_t copy_count = counter.count_domains(pool);
  for (const auto& [site, site_copy_count] : counter.count_site_domains(pool)) {
    const size_t remaining_count = copy_count - std::min(copy_count, site_copy_count);
    if (site.empty() || remaining_count >= pool.min_size()) continue;
    write_warning(
        query.writer, "pool_vulnerable_to_site_loss",
        concatenate_text("pool ", map::to_view(pool.name()), " would not survive the loss of site ", site,
                         ": a PG may keep only ", remaining_count, " replicas or shards, and min_size is ",
                         pool.min_size()),
        "set `--failure-domain site`, `--copies-per-site` or `--min-size` with `clustermapctl pool update`, or "
        "confine the pool to one site with `--sites`");
    return;
  }
}

Status write_pool_warnings(const Query& query) {
  DomainCounter counter;
  const bool has_sites = has_several_sites();
  return visit_decoded<fb::Pool>(query.records, map::kPoolPrefix, [&](std::string_view, const fb::Pool& pool) {
    if (const size_t domain_count = counter.count_domains(pool); domain_count < pool.size()) {
      write_warning(
          query.writer, "pool_unsatisfiable", describe_shortage(pool, domain_count),
          "add or mark in daemons in more failure domains, or lower the size with `clustermapctl pool update`");
    }
    if (has_sites) write_site_loss_warning(query, counter, pool);
    return Status();
  });
}

void write_daemon_warnings(const Query& query) {
  const fb::TotalsT totals = read_totals(query.records);
  if (totals.active_down_count > 0) {
    write_warning(
        query.writer, "daemons_down",
        concatenate_text(totals.active_down_count, " of ", totals.daemon_count, " daemons are down but still in"),
        "see `clustermapctl daemon list --down --in`, and restart them or run `clustermapctl daemon mark-out`");
  }
  if (has_low_in_ratio(totals)) {
    write_warning(query.writer, "low_in_ratio",
                  concatenate_text("only ", describe_ratio(totals.in_weight, totals.in_weight + totals.excluded_weight),
                                   " is in and not drained, so no daemon is marked out automatically"),
                  "boot or mark in the other daemons, or run `clustermapctl daemon remove` for those that are retired");
  }
}

void write_tombstone_warning(const Query& query) {
  constexpr size_t kMaxNamedCount = 5;
  std::string ids;
  size_t count = 0;
  query.records.scan_records(map::kTombstonePrefix, {}, [&](std::string_view key, std::string_view) {
    ids += ++count > kMaxNamedCount ? " and more" : concatenate_text(count > 1 ? ", " : "", map::parse_key_number(key));
    return count <= kMaxNamedCount;
  });
  if (count == 0) return;
  write_warning(
      query.writer, "disks_unreleased",
      concatenate_text("the old disks of replaced or removed daemons must not be erased yet: ", ids),
      "see `clustermapctl tombstone list`, and run `clustermapctl daemon release-disk ID` before each erasure");
}

void write_flag_warning(const Query& query, std::string_view name, std::string_view scope) {
  write_warning(query.writer, "flag_set", concatenate_text("flag ", name, " is set on ", scope),
                concatenate_text("when the work is finished, run `clustermapctl flag unset ", name, " ", scope, "`"));
}

void write_maintenance_warning(const Query& query, std::string_view scope) {
  const size_t colon_index = scope.find(':');
  write_warning(query.writer, "maintenance", concatenate_text(scope, " is in maintenance"),
                concatenate_text("when the work is finished, run `clustermapctl maintenance exit --",
                                 scope.substr(0, colon_index), " ", scope.substr(colon_index + 1), "`"));
}

// Each flag has its own limit, so that no number of others hides `pause`.
void write_flag_warnings(const Query& query, std::string_view name) {
  size_t flag_count = 0;
  query.records.scan_records(map::make_flag_key(name, ""), {}, [&](std::string_view, std::string_view value) {
    if (const auto* flag = map::decode_record<fb::Flag>(value)) {
      const std::string_view scope = map::to_view(flag->scope());
      flag->is_maintenance() ? write_maintenance_warning(query, scope) : write_flag_warning(query, name, scope);
    }
    return ++flag_count < kMaxFlagWarningCount;
  });
}

Status read_health(const Query& query) {
  query.writer.write_key("warnings").begin_array();
  RETURN_IF_ERROR(write_pool_warnings(query));
  write_daemon_warnings(query);
  write_tombstone_warning(query);
  for (const std::string_view name : map::kFlagNames) {
    if (name != map::kAutoBalanceFlag) write_flag_warnings(query, name);
  }
  query.writer.end_array();
  return {};
}

}  // namespace

const Route kHealthRoute{"/v1/health", {}, {}, read_health};

}  // namespace clustermap::module
