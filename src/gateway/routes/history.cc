// Recorded results and past epochs, which the replica reads from its store.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/encoding.h"
#include "gateway/history/epoch_read.h"
#include "gateway/history/record_namer.h"
#include "gateway/history/visible_changes.h"
#include "gateway/routes/routes.h"
#include "map/keys.h"
#include "map/record_json.h"

namespace clustermap::gateway {
namespace {

// A page of recent epochs is written on the event loop up to this size of its changes.
constexpr size_t kMaxRecentPageBytes = 64 << 10;

enum class Detail : uint8_t { kSummary, kChanges, kPreviousItems };

struct EpochQuery {
  Detail detail = Detail::kChanges;
  uint32_t limit = 1;
  bool is_list = true;
  ChangeFilter filter{};
  bool has_current_pool_names = false;  // Otherwise each pool has the name that it had in the epoch.
  net::Clock::time_point deadline{};    // Of the wait for the first matching epoch.

  // FilteredWatches has the names that the pools had in each epoch, and only the written records.
  bool is_indexed() const { return !filter.is_empty() && !has_current_pool_names && !filter.needs_past_clients(); }
  EpochRead make_read(EpochNumber first_epoch, const EpochState& state) const {
    return {first_epoch, state.epoch, filter, detail != Detail::kSummary, detail == Detail::kPreviousItems};
  }
};

// Describes the consecutive epochs of one page. The changes of one epoch can be megabytes, so they are written as text
// without a tree.
class EpochWriter {
 public:
  EpochWriter(const RecordReader& current_records, PastPools& pools, const EpochQuery& query,
              const pb::HistoryPage& page)
      : past_records_(current_records, page),
        pools_(pools),
        records_(query.has_current_pool_names ? current_records : pools),
        query_(query),
        namer_(records_) {
    for (const auto& [key, value] : past_records_.get_rewound_values()) namer_.observe_write(key, value);
  }

  // Returns a JSON object, or nullopt if the filter of a list selects no change of `delta`.
  std::optional<std::string> describe_epoch(const pb::EpochDelta& delta) {
    if (query_.detail == Detail::kSummary) return format_summary(delta) + '}';
    pools_.enter_epoch(delta);
    map::JsonWriter writer;
    writer.begin_array();
    for (const pb::Write& write : delta.writes()) namer_.observe_write(write.key(), get_written_value(write));
    for (const VisibleChange& change : collect_visible_changes(query_.filter, delta, past_records_)) {
      const std::string name = namer_.format_name(change.key);
      if (matches_name(change.key, name)) write_change(writer, change, name);
    }
    writer.end_array();
    if (query_.is_list && !query_.filter.is_empty() && writer.get_text() == "[]") return std::nullopt;
    return format_changes(delta, writer);
  }

  // Returns a JSON object with the changes at `indexes`. The query must not need previous items.
  std::string describe_changes(const FilteredWatches::RecentEpoch& epoch, std::span<const int> indexes) {
    pools_.enter_epoch(epoch.delta);
    map::JsonWriter writer;
    writer.begin_array();
    for (const int index : indexes) {
      const pb::Write& write = epoch.delta.writes(index);
      write_change(writer,
                   {write.key(), query_.filter.filter_value(past_records_, write.key(), get_written_value(write))},
                   epoch.changes[index].name);
    }
    writer.end_array();
    return format_changes(epoch.delta, writer);
  }

 private:
  static std::string format_summary(const pb::EpochDelta& delta) {
    return fmt::format(R"({{"epoch":{},"hash":"{}","parent_hash":"{}","change_count":{})", delta.epoch(),
                       encode_hex(delta.hash()), encode_hex(delta.parent_hash()), delta.writes_size());
  }

  static std::string format_changes(const pb::EpochDelta& delta, const map::JsonWriter& changes) {
    return format_summary(delta).append(R"(,"changes":)").append(changes.get_text()) + '}';
  }

  // The rename of a pool matches by both names.
  bool matches_name(std::string_view key, std::string_view name) const {
    return query_.filter.matches_name(name) ||
           (key.starts_with(map::kPoolPrefix) && query_.filter.matches_name(pools_.find_replaced_name(key)));
  }

  void write_change(map::JsonWriter& writer, const VisibleChange& change, std::string_view name) const {
    writer.begin_object();
    map::write_change_fields(writer, records_, change.key, change.value);
    writer.write_field("name", name);
    if (query_.detail == Detail::kPreviousItems && change.has_previous_value) {
      writer.write_key("previous_item");
      change.previous_value ? map::write_item(writer, records_, change.key, *change.previous_value)
                            : writer.write_value(std::nullopt);
    }
    writer.end_object();
  }

  PastRecords past_records_;  // Before the next epoch.
  PastPools& pools_;
  const RecordReader& records_;  // Supplies pool names.
  const EpochQuery& query_;
  RecordNamer namer_;
};

Error make_trimmed_error(EpochNumber epoch, EpochNumber oldest_epoch) {
  return {ErrorCode::kEpochTrimmed,
          fmt::format("epoch {} is no longer retained; the oldest on this member is {}", epoch, oldest_epoch)};
}

Status check_page(const EpochRead& read, const pb::HistoryPage& page) {
  if (read.first_epoch < page.oldest_epoch()) return make_trimmed_error(read.first_epoch, page.oldest_epoch());
  if (read.first_epoch > read.current_epoch || read.has_needed_records(page)) return {};
  return Error{
      ErrorCode::kEpochTrimmed,
      fmt::format("too much has changed since epoch {} to apply the token's scope to it; list the records again",
                  read.first_epoch)};
}

Response render_page(const EpochState& state, bool is_stale, std::span<const std::string> items, EpochNumber next_epoch,
                     EpochNumber oldest_epoch) {
  return merge_json_response(describe_state(state, is_stale),
                             fmt::format(R"({{"items":[{}],"next_cursor":"{}","oldest_epoch":{}}})",
                                         fmt::join(items, ","), next_epoch, oldest_epoch));
}

// Sets `resume_epoch` to the next epoch if the page has no item.
Response render_epochs(const EpochState& state, bool is_stale, EpochNumber first_epoch, const EpochQuery& query,
                       const std::shared_ptr<std::optional<EpochNumber>>& resume_epoch, PastPools& pools,
                       const pb::ReplicaEvent& reply) {
  if (const Status status = check_page(query.make_read(first_epoch, state), reply.epochs()); !status)
    return make_lookup_error_response(status.error(), is_stale);
  std::vector<std::string> items;
  EpochWriter writer(state.records, pools, query, reply.epochs());
  uint64_t count = 0;
  for (const pb::EpochDelta& delta : reply.epochs().deltas()) {
    if (delta.epoch() > state.epoch) break;
    if (auto item = writer.describe_epoch(delta)) items.push_back(std::move(*item));
    ++count;
  }
  if (items.empty() && count > 0 && !pools.is_incomplete()) *resume_epoch = first_epoch + count;
  return render_page(state, is_stale, items, first_epoch + count, reply.epochs().oldest_epoch());
}

// Returns nullopt if the page needs the replica's history, or its first epoch is large.
std::optional<Response> render_recent_epochs(const HistoryServices& services, bool is_stale, EpochNumber first_epoch,
                                             const EpochQuery& query) {
  const EpochState& state = services.replica.get_state();
  const EpochNumber oldest_epoch = services.watches.get_oldest_epoch();
  if (!query.is_indexed() || query.detail != Detail::kChanges || oldest_epoch == 0) return std::nullopt;
  const std::shared_ptr<PastPools> pools = services.pool_history.make_past_pools();
  EpochWriter writer(state.records, *pools, query, {});
  std::vector<std::string> items;
  size_t byte_count = 0;
  EpochNumber epoch = first_epoch;
  for (; epoch < first_epoch + query.limit; ++epoch) {
    const FilteredWatches::RecentEpoch* recent = services.watches.find_epoch(epoch);
    if (recent == nullptr) break;
    std::vector<int> indexes;
    for (int index = 0; index < recent->delta.writes_size(); ++index) {
      if (!query.filter.matches_change(recent->changes[index])) continue;
      if (query.filter.needs_values(recent->changes[index].key)) return std::nullopt;
      indexes.push_back(index);
      byte_count += recent->delta.writes(index).key().size() + recent->delta.writes(index).value().size();
    }
    if (byte_count > kMaxRecentPageBytes) break;
    if (!indexes.empty()) items.push_back(writer.describe_changes(*recent, indexes));
  }
  if ((items.empty() && first_epoch <= state.epoch) || pools->is_incomplete()) return std::nullopt;
  return render_page(state, is_stale, items, epoch, oldest_epoch);
}

using EpochRenderer = std::function<Response(const EpochState&, PastPools&, const pb::ReplicaEvent&)>;

// Passes what `render` makes of the epochs from `first_epoch` on to `on_response`. Reads them again if their names
// depend on renames of pools that are not known yet.
void read_epochs(const HistoryServices& services, const ExchangePtr& exchange, const EpochQuery& query,
                 EpochNumber first_epoch, const EpochRenderer& render,
                 const std::function<void(Response)>& on_response) {
  const std::shared_ptr<PastPools> pools = services.pool_history.make_past_pools();
  const auto page_exchange = std::make_shared<Exchange>(*exchange);
  page_exchange->send_response = [=, &services](Response response) {
    if (!pools->is_incomplete()) return on_response(std::move(response));
    services.pool_history.extend_to_epoch(first_epoch, [=, &services](const Status& status) {
      if (!status) return send_error(*exchange, status.error());
      read_epochs(services, exchange, query, first_epoch, render, on_response);
    });
  };
  services.history.serve_read(
      page_exchange, make_epochs_request(first_epoch, query.limit),
      [render, pools, state = services.replica.get_state()](const pb::ReplicaEvent& reply) {
        return render(state, *pools, reply);
      },
      std::bind_front(&EpochRead::add_reply, query.make_read(first_epoch, services.replica.get_state())));
}

void wait_for_epochs(const HistoryServices& services, const ExchangePtr& exchange, const EpochQuery& query,
                     EpochNumber first_epoch);

void send_epochs(const HistoryServices& services, const ExchangePtr& exchange, const EpochQuery& query,
                 EpochNumber first_epoch) {
  // Quorum may have been lost during a long poll.
  const bool is_stale = exchange->is_stale || services.replica.is_stale();
  if (is_stale && exchange->parameters.contains("consistency")) return send_error(*exchange, make_no_quorum_error());
  if (auto response = render_recent_epochs(services, is_stale, first_epoch, query))
    return exchange->send_response(*std::move(response));
  const auto resume_epoch = std::make_shared<std::optional<EpochNumber>>();
  read_epochs(
      services, exchange, query, first_epoch,
      [=](const EpochState& state, PastPools& pools, const pb::ReplicaEvent& reply) {
        return render_epochs(state, is_stale, first_epoch, query, resume_epoch, pools, reply);
      },
      [&services, exchange, query, resume_epoch](Response response) {
        if (!*resume_epoch || net::Clock::now() >= query.deadline) return exchange->send_response(std::move(response));
        wait_for_epochs(services, exchange, query, **resume_epoch);
      });
}

void wait_for_epochs(const HistoryServices& services, const ExchangePtr& exchange, const EpochQuery& query,
                     EpochNumber first_epoch) {
  const auto send_page = [&services, exchange, query](EpochNumber epoch) {
    send_epochs(services, exchange, query, epoch);
  };
  const auto wait_time = std::chrono::ceil<std::chrono::milliseconds>(query.deadline - net::Clock::now());
  if (query.is_indexed() && wait_time.count() > 0)
    return services.watches.wait_for_match(query.filter, first_epoch, wait_time, send_page);
  if (first_epoch <= services.replica.get_state().epoch) return send_page(first_epoch);
  services.epoch_waiters.wait_for_epoch(first_epoch, std::max(wait_time, {}), std::bind_front(send_page, first_epoch));
}

EpochQuery parse_epoch_query(Parameters& parameters, const Caller& caller) {
  EpochQuery query{.limit = get_limit(parameters),
                   .filter = {.name = parameters["name"], .prefix = parameters["prefix"]}};
  query.deadline =
      net::Clock::now() + std::chrono::milliseconds(find_integer(parameters, "wait_ms", 0, 60'000).value_or(0));
  for (const absl::string_view text : absl::StrSplit(parameters["kind"], ',', absl::SkipEmpty())) {
    const std::string kind(text);
    if (!map::is_item_kind(kind)) {
      throw_invalid_parameter("kind", fmt::format("must list kinds such as client,blocklist, not {:.64?}", kind));
    }
    query.filter.kinds.insert(kind);
  }
  if (!get_boolean(parameters, "changes") && query.filter.is_empty()) query.detail = Detail::kSummary;
  if (get_boolean(parameters, "previous_items")) query.detail = Detail::kPreviousItems;
  // `clustermapctl undo` writes previous items back, which must reach the same pools.
  const bool is_restorable = query.detail == Detail::kPreviousItems && query.filter.is_empty();
  const std::string& pool_names =
      parameters.try_emplace("pool_names", is_restorable ? "current" : "epoch").first->second;
  if (pool_names != "current" && pool_names != "epoch")
    throw_invalid_parameter("pool_names", "must be 'epoch' or 'current'");
  query.has_current_pool_names = pool_names == "current";
  query.filter.scope = caller.read_scope;
  if (caller.read_scope) query.detail = std::max(query.detail, Detail::kChanges);
  return query;
}

}  // namespace

pb::ReplicaRequest make_epochs_request(EpochNumber first_epoch, uint32_t limit) {
  pb::ReplicaRequest request;
  request.mutable_get_epochs()->set_first_epoch(first_epoch);
  request.mutable_get_epochs()->set_limit(limit);
  return request;
}

Response make_trimmed_response(EpochNumber epoch, EpochNumber oldest_epoch) {
  return make_lookup_error_response(make_trimmed_error(epoch, oldest_epoch), /*is_stale=*/false);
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

void handle_get_result(const HistoryServices& services, const ExchangePtr& exchange) {
  services.history.send_lookup(
      exchange->caller.principal, make_result_request(exchange->caller.principal, exchange->path_argument),
      [exchange](const pb::ReplicaEvent& reply) {
        if (reply.has_error()) return exchange->send_response(make_error_response(*exchange, 503, reply.error()));
        if (!reply.results().results().empty())
          return exchange->send_response(make_result_response(reply.results().results(0)));
        const std::string message = fmt::format(
            "principal '{}' has no recorded result for request id '{}'; only a cancellation makes that final",
            exchange->caller.principal, exchange->path_argument);
        const Json error{{"code", "not_found"}, {"message", message}, {"retryable", true}};
        exchange->send_response(make_json_response(
            {{"request_id", exchange->path_argument}, {"stale", exchange->is_stale}, {"error", error}}, 404));
      });
}

void handle_get_epoch(const HistoryServices& services, const ExchangePtr& exchange) {
  const EpochNumber epoch = parse_integer("epoch", exchange->path_argument, 1);
  const EpochQuery query{.is_list = false, .filter = {.scope = exchange->caller.read_scope}};
  read_epochs(
      services, exchange, query, epoch,
      [epoch, query, is_stale = exchange->is_stale](const EpochState& state, PastPools& pools,
                                                    const pb::ReplicaEvent& reply) {
        if (const Status status = check_page(query.make_read(epoch, state), reply.epochs()); !status)
          return make_lookup_error_response(status.error(), is_stale);
        if (reply.epochs().deltas().empty() || epoch > state.epoch) {
          return make_lookup_error_response(
              {ErrorCode::kNotFound,
               fmt::format("epoch {} does not exist yet; this member has epoch {}", epoch, state.epoch)},
              is_stale);
        }
        EpochWriter writer(state.records, pools, query, reply.epochs());
        return merge_json_response({{"stale", is_stale}}, *writer.describe_epoch(reply.epochs().deltas(0)));
      },
      exchange->send_response);
}

void handle_list_epochs(const HistoryServices& services, const ExchangePtr& exchange) {
  const EpochQuery query = parse_epoch_query(exchange->parameters, exchange->caller);
  const auto send_from = [&services, exchange, query](EpochNumber epoch) {
    wait_for_epochs(services, exchange, query, std::max<EpochNumber>(epoch, 1));
  };
  auto first_epoch = find_integer(exchange->parameters, "cursor");
  if (!first_epoch) first_epoch = find_integer(exchange->parameters, "since");
  if (first_epoch) return send_from(*first_epoch);

  // The latest `limit` epochs, or those of them that are retained. The first request only learns the oldest epoch.
  // If it fails because the member is still downloading `earliest_epoch`, the second request reports that error.
  const EpochNumber current_epoch = services.replica.get_state().epoch;
  const EpochNumber earliest_epoch = current_epoch + 1 - std::min<EpochNumber>(query.limit, current_epoch);
  services.replica.send_request(make_epochs_request(earliest_epoch, /*limit=*/0),
                                [send_from, earliest_epoch](const pb::ReplicaEvent& reply) {
                                  send_from(std::max<EpochNumber>(earliest_epoch, reply.epochs().oldest_epoch()));
                                });
}

}  // namespace clustermap::gateway
