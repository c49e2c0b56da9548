// Warnings about the map. The gateway polls them, so they come from counters and indexes, not from a daemon scan.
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

Status write_pool_warnings(const Query& query) {
  DomainCounter counter;
  return visit_decoded<fb::Pool>(query.records, map::kPoolPrefix, [&](std::string_view, const fb::Pool& pool) {
    if (const size_t domain_count = counter.count_domains(pool); domain_count < pool.size()) {
      write_warning(query.writer, "pool_unsatisfiable", describe_shortage(pool, domain_count),
                    "add or mark in daemons in more failure domains, or lower the pool's size");
    }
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
  if (has_low_in_ratio(totals)) {
    write_warning(
        query.writer, "low_in_ratio",
        concatenate_text("only ", describe_ratio(totals.in_weight, totals.in_weight + totals.withdrawn_weight),
                         " is in and not drained, so no daemon is marked out automatically"),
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

const Route kHealthRoute{"/v1/health", {}, {}, read_health};

}  // namespace clustermap::module
