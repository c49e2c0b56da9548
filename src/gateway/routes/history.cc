// Recorded results and past epochs, which the replica reads from its store.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/encoding.h"
#include "gateway/history/record_namer.h"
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

  // FilteredWatches has the names that the pools had in each epoch.
  bool is_indexed() const { return !filter.is_empty() && !has_current_pool_names; }
};

// Describes the consecutive epochs of one page. The changes of one epoch can be megabytes, so they are written as text
// without a tree.
class EpochWriter {
 public:
  EpochWriter(const RecordReader& current_records, PastPools& pools, const EpochQuery& query,
              const pb::HistoryPage& page)
      : current_records_(current_records),
        pools_(pools),
        records_(query.has_current_pool_names ? current_records : pools),
        query_(query),
        namer_(records_) {
    for (const std::string& section : page.previous_records()) {
      pb::WriteSet write_set;
      if (!write_set.ParseFromString(section)) continue;
      for (const pb::Write& write : write_set.writes()) {
        if (previous_values_.try_emplace(write.key(), get_written_value(write)).second) namer_.observe_write(write);
      }
    }
  }

  // Returns a JSON object, or nullopt if the filter of a list selects no change of `delta`.
  std::optional<std::string> describe_epoch(const pb::EpochDelta& delta) {
    if (query_.detail == Detail::kSummary) return format_summary(delta) + '}';
    pools_.enter_epoch(delta);
    map::JsonWriter writer;
    writer.begin_array();
    for (const pb::Write& write : delta.writes()) {
      namer_.observe_write(write);
      const auto previous = previous_values_.find(write.key());
      const bool has_previous = previous != previous_values_.end();
      if (matches_kinds(write.key()) && query_.filter.matches_key(write.key())) {
        const std::string name = namer_.format_name(write.key());
        if (matches_name(write.key(), name))
          write_visible_change(writer, write, name, has_previous ? &previous->second : nullptr);
      }
      if (has_previous) previous->second = get_written_value(write);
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
      write_change(writer, write.key(), get_written_value(write), epoch.changes[index].name, nullptr);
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

  bool matches_kinds(std::string_view key) const {
    const map::ItemType* type = map::find_item_type(key);
    return query_.filter.matches_kind(type == nullptr ? "" : type->kind);
  }

  // The rename of a pool matches by both names.
  bool matches_name(std::string_view key, std::string_view name) const {
    return query_.filter.matches_name(name) ||
           (key.starts_with(map::kPoolPrefix) && query_.filter.matches_name(pools_.find_replaced_name(key)));
  }

  // A record that enters or leaves the scope of the query is created or deleted.
  void write_visible_change(map::JsonWriter& writer, const pb::Write& write, std::string_view name,
                            const std::optional<std::string>* previous_value) const {
    const std::string& key = write.key();
    if (!query_.filter.needs_values(key))
      return write_change(writer, key, get_written_value(write), name, previous_value);
    const auto filter_value = [&](const auto& value) {
      return value ? query_.filter.scope->filter_value(current_records_, key, *value) : std::nullopt;
    };
    const std::optional<std::string> value = filter_value(get_written_value(write));
    const auto visible_previous_value = previous_value == nullptr ? std::nullopt : filter_value(*previous_value);
    if (value || visible_previous_value) write_change(writer, key, value, name, &visible_previous_value);
  }

  void write_change(map::JsonWriter& writer, std::string_view key, std::optional<std::string_view> value,
                    std::string_view name, const std::optional<std::string>* previous_value) const {
    writer.begin_object();
    map::write_change_fields(writer, records_, key, value);
    writer.write_field("name", name);
    if (query_.detail == Detail::kPreviousItems && previous_value != nullptr) {
      writer.write_key("previous_item");
      *previous_value ? map::write_item(writer, records_, key, **previous_value) : writer.write_value(std::nullopt);
    }
    writer.end_object();
  }

  const RecordReader& current_records_;
  PastPools& pools_;
  const RecordReader& records_;  // Supplies pool names.
  const EpochQuery& query_;
  RecordNamer namer_;
  // By key, before the next epoch. Nullopt means that the record did not exist.
  std::map<std::string, std::optional<std::string>> previous_values_;
};

// The key of a pool has only its id, so the name of a deleted one needs the previous values too. So does a scope.
std::optional<pb::ReplicaRequest> make_rewind_request(EpochNumber first_epoch, const EpochQuery& query,
                                                      const pb::ReplicaEvent& reply) {
  const auto needs_previous_values = [&query](const pb::EpochDelta& delta) {
    return std::ranges::any_of(delta.writes(), [&query](const pb::Write& write) {
      return (!write.has_value() && write.key().starts_with(map::kPoolPrefix)) ||
             query.filter.needs_values(write.key());
    });
  };
  if (query.detail == Detail::kSummary ||
      (query.detail == Detail::kChanges && std::ranges::none_of(reply.epochs().deltas(), needs_previous_values))) {
    return std::nullopt;
  }
  pb::ReplicaRequest request = make_epochs_request(first_epoch, query.limit);
  request.mutable_get_epochs()->set_rewinds(true);
  return request;
}

Error make_trimmed_error(EpochNumber epoch, EpochNumber oldest_epoch) {
  return {ErrorCode::kEpochTrimmed,
          fmt::format("epoch {} is no longer retained; the oldest on this member is {}", epoch, oldest_epoch)};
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
  const EpochNumber oldest_epoch = reply.epochs().oldest_epoch();
  if (first_epoch < oldest_epoch) {
    return make_lookup_error_response(make_trimmed_error(first_epoch, oldest_epoch), is_stale);
  }
  std::vector<std::string> items;
  EpochWriter writer(state.records, pools, query, reply.epochs());
  uint64_t count = 0;
  for (const pb::EpochDelta& delta : reply.epochs().deltas()) {
    // The next page starts where the previous values end.
    if (delta.epoch() > state.epoch || (count > 0 && count == reply.epochs().rewound_count())) break;
    if (auto item = writer.describe_epoch(delta)) items.push_back(std::move(*item));
    ++count;
  }
  if (items.empty() && count > 0 && !pools.is_incomplete()) *resume_epoch = first_epoch + count;
  return render_page(state, is_stale, items, first_epoch + count, oldest_epoch);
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
      std::bind_front(make_rewind_request, first_epoch, query));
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
        if (epoch < reply.epochs().oldest_epoch()) {
          return make_lookup_error_response(make_trimmed_error(epoch, reply.epochs().oldest_epoch()), is_stale);
        }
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
