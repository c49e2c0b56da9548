// The list of PGs, which the leader's controller selects from the daemons' status reports.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "gateway/routes/routes.h"
#include "map/acting_sets.h"
#include "map/json_writer.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

// By pb::PgDescription::State.
constexpr std::array<std::string_view, 5> kStateNames{"unreported", "inactive", "degraded", "clean", "unplaced"};
constexpr std::string_view kBelowMinSize = "below_min_size";
// The leader analyzes the map every second, but needs several after a large change, when the list is needed most.
constexpr uint32_t kFirstPageWaitMs = 2000;

const fb::Pool& get_pool(const RecordReader& records, std::string_view name) {
  const fb::Pool* match = nullptr;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    if (pool != nullptr && map::to_view(pool->name()) == name) match = pool;
    return match == nullptr;
  });
  if (match == nullptr) throw Error{ErrorCode::kNotFound, fmt::format("pool {:.64?} does not exist", name), "pool"};
  return *match;
}

void select_positions(const RecordReader& records, const Parameters& parameters, pb::PgSelection& selection) {
  const std::optional<uint64_t> pg = find_integer(parameters, "pg", 0, UINT32_MAX);
  if (!parameters.contains("pool")) {
    if (pg) throw_invalid_parameter("pg", "needs the parameter 'pool'");
    return selection.set_last_position(UINT64_MAX);
  }
  const fb::Pool& pool = get_pool(records, parameters.at("pool"));
  if (pg >= pool.pg_count()) {
    throw Error{ErrorCode::kNotFound,
                fmt::format("pool {} has no PG {}: its pg_count is {}", parameters.at("pool"), *pg, pool.pg_count()),
                "pg"};
  }
  selection.set_first_position(uint64_t{pool.id()} << 32 | pg.value_or(0));
  selection.set_last_position(uint64_t{pool.id()} << 32 | pg.value_or(UINT32_MAX));
}

void select_states(const std::string& names, pb::PgSelection& selection) {
  for (const absl::string_view part : std::set<absl::string_view>(absl::StrSplit(names, ','))) {
    const std::string_view name(part.data(), part.size());
    if (const auto* state = std::ranges::find(kStateNames, name); state != kStateNames.end()) {
      selection.add_states(static_cast<pb::PgDescription::State>(state - kStateNames.begin()));
    } else if (name == kBelowMinSize) {
      selection.set_selects_below_min_size(true);
    } else {
      throw_invalid_parameter("state", fmt::format("has {:.64?}, but takes a comma-separated list of {} and {}", name,
                                                   fmt::join(kStateNames, ", "), kBelowMinSize));
    }
  }
}

pb::PgSelection parse_selection(const RecordReader& records, const Parameters& parameters) {
  pb::PgSelection selection;
  selection.set_limit(get_limit(parameters));
  select_positions(records, parameters, selection);
  if (parameters.contains("state")) select_states(parameters.at("state"), selection);
  // A PG may wait for a daemon that has been removed, so the id need not exist.
  if (const auto id = find_integer(parameters, "daemon", 0, map::kNoDaemon - 1)) selection.set_daemon_id(*id);
  const std::optional<uint64_t> cursor = find_integer(parameters, "cursor", 1);
  selection.set_first_position(std::max(selection.first_position(), cursor.value_or(0)));
  const bool needs_current_map = parameters.contains("consistency") || parameters.contains("min_epoch");
  selection.set_max_wait_ms(needs_current_map ? UINT32_MAX : (cursor ? 0 : kFirstPageWaitMs));
  return selection;
}

void write_daemon_ids(map::JsonWriter& writer, std::string_view name, const auto& ids) {
  writer.write_key(name).begin_array();
  for (const uint32_t id : ids) writer.write_value(id == map::kNoDaemon ? std::nullopt : std::optional(id));
  writer.end_array();
}

std::string format_page(const pb::ControllerAnswer& answer) {
  const pb::PgPage& page = answer.pg_page();
  map::JsonWriter writer;
  writer.begin_object();
  writer.write_field("has_reports", answer.expects_reports());
  writer.write_field("placement_epoch", page.placement_epoch());
  writer.write_nullable_field("next_cursor", page.next_position() == 0 ? "" : std::to_string(page.next_position()));
  writer.write_key("items").begin_array();
  for (const pb::PgDescription& pg : page.pgs()) {
    writer.begin_object();
    writer.write_field("pool", std::string_view(pg.pool()));
    writer.write_field("pg", pg.pg());
    writer.write_field("state", kStateNames[pb::PgDescription::State_IsValid(pg.state()) ? pg.state() : 0]);
    writer.write_field(kBelowMinSize, pg.is_below_min_size());
    writer.write_field("since_ms", pg.since_ms());
    write_daemon_ids(writer, "blocked_by", pg.blocker_ids());
    writer.write_nullable_field("reason", std::string_view(pg.reason()));
    write_daemon_ids(writer, "complete_daemons", pg.complete_ids());
    write_daemon_ids(writer, "daemons", pg.daemon_ids());
    write_daemon_ids(writer, "acting", pg.acting_ids());
    writer.write_field("used_bytes", pg.byte_count());
    writer.write_nullable_field("last_clean_epoch", pg.last_clean_epoch());
    writer.end_object();
  }
  writer.end_array();
  writer.end_object();
  return writer.get_text();
}

Status check_answer(const Result<pb::ControllerAnswer>& answer) {
  if (!answer) return answer.error();
  if (answer->pg_page().exceeds_pg_limit())
    return Error{ErrorCode::kLimitExceeded, "the pools have more than 2,097,152 PGs, so the leader examines none"};
  return {};
}

}  // namespace

void handle_list_pgs(const StorageServices& services, const ExchangePtr& exchange) {
  if (exchange->is_stale) throw make_no_quorum_error();
  const EpochState& state = services.replica.get_state();
  pb::ControllerQuery query;
  *query.mutable_pg_selection() = parse_selection(state.records, exchange->parameters);
  services.controller.start_query(std::move(query), [&services, exchange, fields = describe_state(state, false)](
                                                        Result<pb::ControllerAnswer> answer) {
    if (const Status status = check_answer(answer); !status) return send_error(*exchange, status.error());
    services.storage_thread.run_task(
        [fields, answer = *std::move(answer)] { return merge_json_response(fields, format_page(answer)); },
        exchange->send_response);
  });
}

}  // namespace clustermap::gateway
