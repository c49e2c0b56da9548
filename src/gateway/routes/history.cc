// Recorded results and past epochs, which the replica reads from its store.
#include <fmt/format.h>

#include "base/encoding.h"
#include "gateway/routes/routes.h"
#include "map/record_json.h"
#include "protocol/quarantine.h"

namespace clustermap::gateway {
namespace {

enum class Detail : uint8_t { kSummary, kChanges, kPreviousItems };

// By key. Nullopt means that the record did not exist.
using PreviousValues = std::map<std::string, std::optional<std::string>>;

// Returns the values in the epoch before the page's first.
PreviousValues parse_previous_values(const pb::HistoryPage& page) {
  PreviousValues values;
  for (const std::string& section : page.previous_records()) {
    pb::WriteSet write_set;
    if (!write_set.ParseFromString(section)) return {};
    for (const pb::Write& write : write_set.writes()) values.try_emplace(write.key(), get_written_value(write));
  }
  return values;
}

// Writes the record, or for a quarantined one an empty value, which is formatted as undecodable.
void write_guarded(std::string_view key, std::optional<std::string_view> value, const auto& write_value) {
  if (try_process_record(NativeStep::kResponse, key, value.value_or(""), [&] { write_value(value); })) return;
  write_value(value ? std::optional<std::string_view>("") : std::nullopt);
}

// Adds `previous_item` if `previous_values` have the key, and then updates them.
void write_change(map::JsonWriter& writer, const RecordSet& records, const pb::Write& write,
                  PreviousValues& previous_values) {
  writer.begin_object();
  write_guarded(write.key(), get_written_value(write),
                [&](auto value) { map::write_change_fields(writer, records, write.key(), value); });
  if (const auto previous = previous_values.find(write.key()); previous != previous_values.end()) {
    writer.write_key("previous_item");
    write_guarded(write.key(), previous->second, [&](auto value) {
      value ? map::write_item(writer, records, write.key(), *value) : writer.write_value(std::nullopt);
    });
    previous->second = get_written_value(write);
  }
  writer.end_object();
}

// Returns a JSON object. The changes of one epoch can be megabytes, so they are written as text without a tree.
// `records` supplies pool names.
std::string describe_epoch(const pb::EpochDelta& delta, const RecordSet& records, bool include_changes,
                           PreviousValues& previous_values) {
  std::string text = fmt::format(R"({{"epoch":{},"hash":"{}","parent_hash":"{}","change_count":{})", delta.epoch(),
                                 encode_hex(delta.hash()), encode_hex(delta.parent_hash()), delta.writes_size());
  if (include_changes) {
    map::JsonWriter writer;
    writer.begin_array();
    for (const pb::Write& write : delta.writes()) write_change(writer, records, write, previous_values);
    writer.end_array();
    text.append(R"(,"changes":)").append(writer.get_text());
  }
  return text + '}';
}

Response render_epochs(const EpochState& state, bool is_stale, EpochNumber first_epoch, bool include_changes,
                       const pb::ReplicaEvent& reply) {
  const EpochNumber oldest_epoch = reply.epochs().oldest_epoch();
  if (first_epoch < oldest_epoch) return make_trimmed_response(first_epoch, oldest_epoch);
  std::vector<std::string> items;
  PreviousValues previous_values = parse_previous_values(reply.epochs());
  for (const pb::EpochDelta& delta : reply.epochs().deltas()) {
    // The next page starts where the previous values end.
    if (delta.epoch() > state.epoch || (!items.empty() && items.size() == reply.epochs().rewound_count())) break;
    items.push_back(describe_epoch(delta, state.records, include_changes, previous_values));
  }
  const EpochNumber next_epoch = first_epoch + items.size();
  return merge_json_response(describe_state(state, is_stale),
                             fmt::format(R"({{"items":[{}],"next_cursor":"{}","oldest_epoch":{}}})",
                                         fmt::join(items, ","), next_epoch, oldest_epoch));
}

void send_epochs(Services& services, const ExchangePtr& exchange, EpochNumber first_epoch, uint32_t limit,
                 Detail detail) {
  // Quorum may have been lost during a long poll.
  const bool is_stale = exchange->is_stale || services.replica.is_stale();
  std::optional<pb::ReplicaRequest> rewind_request;
  if (detail == Detail::kPreviousItems)
    rewind_request.emplace(make_epochs_request(first_epoch, limit)).mutable_get_epochs()->set_rewinds(true);
  services.history.serve_read(
      exchange, make_epochs_request(first_epoch, limit),
      std::bind_front(render_epochs, services.replica.get_state(), is_stale, first_epoch, detail != Detail::kSummary),
      std::move(rewind_request));
}

}  // namespace

pb::ReplicaRequest make_epochs_request(EpochNumber first_epoch, uint32_t limit) {
  pb::ReplicaRequest request;
  request.mutable_get_epochs()->set_first_epoch(first_epoch);
  request.mutable_get_epochs()->set_limit(limit);
  return request;
}

Response make_trimmed_response(EpochNumber epoch, EpochNumber oldest_epoch) {
  return make_error_response(
      {}, {ErrorCode::kEpochTrimmed,
           fmt::format("epoch {} is no longer retained; the oldest on this member is {}", epoch, oldest_epoch)});
}

Json make_page(Json state_fields, Json::array_t items, uint64_t next_index) {
  state_fields["next_cursor"] = next_index == 0 ? Json() : Json(std::to_string(next_index));
  state_fields["items"] = std::move(items);
  return state_fields;
}

pb::ReplicaRequest make_result_request(const std::string& principal, const std::string& request_id) {
  pb::ReplicaRequest request;
  request.mutable_get_result()->set_principal(principal);
  request.mutable_get_result()->set_request_id(request_id);
  return request;
}

void handle_get_result(Services& services, const ExchangePtr& exchange) {
  services.replica.send_request(
      make_result_request(exchange->caller.principal, exchange->path_argument),
      [exchange](const pb::ReplicaEvent& reply) {
        if (reply.has_error()) return exchange->send_response(make_error_response(*exchange, 503, reply.error()));
        if (!reply.results().results().empty())
          return exchange->send_response(make_json_response(describe_result(reply.results().results(0))));
        const std::string message = fmt::format(
            "principal '{}' has no recorded result for request id '{}'; only a cancellation makes that final",
            exchange->caller.principal, exchange->path_argument);
        const Json error{{"code", "not_found"}, {"message", message}, {"retryable", true}};
        exchange->send_response(make_json_response(
            {{"request_id", exchange->path_argument}, {"stale", exchange->is_stale}, {"error", error}}, 404));
      });
}

void handle_get_epoch(Services& services, const ExchangePtr& exchange) {
  const EpochNumber epoch = parse_integer("epoch", exchange->path_argument, 1);
  services.history.serve_read(
      exchange, make_epochs_request(epoch, 1),
      [epoch, state = services.replica.get_state(), is_stale = exchange->is_stale](const pb::ReplicaEvent& reply) {
        if (epoch < reply.epochs().oldest_epoch()) return make_trimmed_response(epoch, reply.epochs().oldest_epoch());
        if (reply.epochs().deltas().empty()) {
          return make_error_response(
              {}, {ErrorCode::kNotFound,
                   fmt::format("epoch {} does not exist yet; this member has epoch {}", epoch, state.epoch)});
        }
        PreviousValues previous_values;
        return merge_json_response({{"stale", is_stale}},
                                   describe_epoch(reply.epochs().deltas(0), state.records, true, previous_values));
      });
}

void handle_list_epochs(Services& services, const ExchangePtr& exchange) {
  const Parameters& parameters = exchange->parameters;
  const uint32_t limit = get_limit(parameters);
  const std::chrono::milliseconds wait_time(find_integer(parameters, "wait_ms", 0, 60'000).value_or(0));
  Detail detail = get_boolean(parameters, "changes") ? Detail::kChanges : Detail::kSummary;
  if (get_boolean(parameters, "previous_items")) detail = Detail::kPreviousItems;
  const auto send_from = [&services, exchange, limit, detail](EpochNumber epoch) {
    send_epochs(services, exchange, std::max<EpochNumber>(epoch, 1), limit, detail);
  };
  const EpochNumber current_epoch = services.replica.get_state().epoch;
  auto first_epoch = find_integer(parameters, "cursor");
  if (!first_epoch) first_epoch = find_integer(parameters, "since");

  if (!first_epoch) {
    // The latest `limit` epochs, or those of them that are retained. The first request only learns the oldest epoch.
    const EpochNumber earliest_epoch = current_epoch + 1 - std::min<EpochNumber>(limit, current_epoch);
    services.replica.send_request(make_epochs_request(kMaxInteger, 1),
                                  [send_from, earliest_epoch](const pb::ReplicaEvent& reply) {
                                    send_from(std::max<EpochNumber>(earliest_epoch, reply.epochs().oldest_epoch()));
                                  });
  } else if (*first_epoch > current_epoch) {
    services.epoch_waiters.wait_for_epoch(*first_epoch, wait_time, std::bind_front(send_from, *first_epoch));
  } else {
    send_from(*first_epoch);
  }
}

}  // namespace clustermap::gateway
