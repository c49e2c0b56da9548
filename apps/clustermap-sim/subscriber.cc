#include "clustermap-sim/subscriber.h"

#include <fmt/format.h>

#include "base/encoding.h"
#include "clustermap-sim/fleet.h"
#include "clustermap/client.h"

namespace clustermap::sim {
namespace {

// Causes of a disconnect that a correct service can give a valid subscriber.
constexpr std::array<std::string_view, 6> kTransientCodes{"connection_closed", "connection_failed", "timeout",
                                                          "superseded",        "overloaded",        "unavailable"};
// Bounds the work for a jump in epoch numbers, such as a restore causes.
constexpr EpochNumber kMaxSkippedEpochs = 100'000;

class LibrarySubscriber final : public Subscriber {
 public:
  LibrarySubscriber(Recorder& recorder, SubscriberState state, const std::filesystem::path& config_file,
                    const client::SessionOptions& options)
      : Subscriber(recorder, state),
        daemon_id_(options.daemon_id),
        start_epoch_(options.cached_epoch->state.epoch),
        client_({.config_file = config_file,
                 .daemon_id = options.daemon_id,
                 .client_name = options.client_name,
                 .instance_id = options.instance_id,
                 .on_epoch = [this](Client&, const EpochUpdate& update) { handle_epoch(update); },
                 .on_status_change = [this](Client&, const ClientStatus& status) { handle_status(status); }},
                PrivateKey(options.private_key)) {
    recorder.count_library_subscriber();
    if (daemon_id_) client_.enable_namespaces();
    if (daemon_id_) call_without_waiting([this] { client_.boot_daemon({make_daemon_address(*daemon_id_)}, {}); });
  }

  bool is_daemon_up() const override {
    const auto daemon = client_.get_map().find_daemon(*daemon_id_);
    return daemon && daemon->is_up && daemon->up_from_epoch > start_epoch_;
  }
  std::vector<DaemonId> list_witness_daemons() override { return client_.list_witness_daemons(); }
  void record_heartbeat(DaemonId peer_id, bool is_answered) override {
    client_.finish_heartbeat(client_.start_heartbeat(peer_id), is_answered);
  }
  void report_failure(DaemonId target_id) override { client_.report_failure(target_id); }
  void withdraw_report(DaemonId target_id) override { client_.withdraw_failure_report(target_id); }
  void shut_down_daemon() override {
    call_without_waiting([this] { client_.shut_down_daemon({}); });
  }

 private:
  // `request` passes a timeout of zero. The library continues the request after that timeout.
  static void call_without_waiting(const std::function<void()>& request) {
    try {
      request();
    } catch (const ClientError& error) {
      if (error.get_code() != "timeout") throw;
    }
  }

  void handle_epoch(const EpochUpdate& update) {
    recorder_.record_epoch(state_, update.map.get_epoch(), decode_hex(update.map.get_hash()).value(), update.has_gap);
  }

  void handle_status(const ClientStatus& status) {
    recorder_.record_status(state_, status.is_connected, status.is_stale);
    if (!status.error_code.empty()) recorder_.record_disconnect(status.error_code, status.error_message);
  }

  std::optional<DaemonId> daemon_id_;
  EpochNumber start_epoch_;
  Client client_;
};

}  // namespace

void Recorder::record_epoch(SubscriberState& subscriber, EpochNumber epoch, const std::string& hash, bool is_snapshot,
                            uint64_t epoch_count) {
  const std::lock_guard lock(mutex_);
  if (is_measuring_ && is_snapshot) ++measurements_.snapshot_count;
  record_arrival(subscriber, epoch, hash, is_snapshot, epoch_count);
}

void Recorder::Batch::record_epoch(SubscriberState& subscriber, EpochNumber epoch, const std::string& hash) {
  if (previous_state_ != subscriber || epoch != epoch_ || hash != hash_) {
    flush_run();
    previous_state_ = subscriber;
    epoch_ = epoch;
    hash_ = hash;
  }
  subscriber.epoch = epoch;
}

void Recorder::Batch::flush_run() {
  if (!previous_state_) return;
  const std::lock_guard lock(recorder_.mutex_);
  recorder_.record_arrival(*previous_state_, epoch_, hash_, true);
}

void Recorder::record_arrival(SubscriberState& subscriber, EpochNumber epoch, const std::string& hash, bool may_skip,
                              uint64_t epoch_count) {
  if (epoch <= subscriber.epoch || (!may_skip && epoch != subscriber.epoch + epoch_count)) {
    add_violation(measurements_.violations, "increasing_epochs",
                  fmt::format("a subscriber received epoch {} after epoch {}", epoch, subscriber.epoch));
  }
  record_hash(measurements_, epoch, hash);
  const EpochNumber previous_epoch = std::exchange(subscriber.epoch, epoch);
  if (!is_measuring_ || !subscriber.is_live || epoch <= previous_epoch) return;
  const TimeNs now = get_time_ns();
  EpochArrival& arrival = range_arrivals_[{epoch, std::min<uint64_t>(epoch - previous_epoch, kMaxSkippedEpochs)}];
  arrival.live = now;
  if (subscriber.is_daemon) arrival.daemons = now;
  if (!subscriber.is_disturbed) arrival.undisturbed = now;
}

void Recorder::record_repeated_epoch(EpochNumber epoch, const std::string& hash, bool is_snapshot) {
  const std::lock_guard lock(mutex_);
  record_hash(measurements_, epoch, hash);
  measurements_.snapshot_count += is_snapshot ? 1 : 0;
}

void Recorder::record_status(SubscriberState& subscriber, bool is_connected, bool is_stale) {
  const std::lock_guard lock(mutex_);
  subscriber.is_current = !is_stale;
  if (!is_measuring_ || !subscriber.is_live) return;
  if (!is_connected && subscriber.outage_start_time == 0) {
    subscriber.outage_start_time = get_time_ns();
    subscriber.is_disturbed = true;
  } else if (!is_stale && subscriber.outage_start_time != 0) {
    measurements_.outages.push_back({std::exchange(subscriber.outage_start_time, 0), get_time_ns()});
  }
}

void Recorder::record_disconnect(const std::string& code, const std::string& message) {
  const std::lock_guard lock(mutex_);
  last_error_ = fmt::format("{}: {}", code, message);
  if (is_measuring_) ++measurements_.disconnect_counts[code];
  if (std::ranges::count(kTransientCodes, code) == 0) {
    add_violation(measurements_.violations, "valid_subscription", last_error_);
  }
}

void Recorder::record_report(DaemonId reporter_id, DaemonId target_id) {
  const std::lock_guard lock(mutex_);
  measurements_.reports.push_back({reporter_id, target_id, get_time_ns()});
}

void Recorder::record_violation(std::string_view check, std::string_view detail) {
  const std::lock_guard lock(mutex_);
  add_violation(measurements_.violations, check, detail);
}

void Recorder::count_lookup() {
  const std::lock_guard lock(mutex_);
  ++measurements_.lookup_count;
}

void Recorder::count_feed_starts(uint64_t count, uint64_t rebalance_count) {
  const std::lock_guard lock(mutex_);
  if (!is_measuring_) return;
  measurements_.feed_start_count += count;
  failover_count_ += count - rebalance_count;
}

uint64_t Recorder::get_failover_count() const {
  const std::lock_guard lock(mutex_);
  return failover_count_;
}

void Recorder::count_generations(uint64_t count, uint64_t compaction_count) {
  const std::lock_guard lock(mutex_);
  if (!is_measuring_) return;
  measurements_.generation_count += count;
  measurements_.compaction_count += compaction_count;
}

void Recorder::count_library_subscriber() {
  const std::lock_guard lock(mutex_);
  ++measurements_.library_subscriber_count;
}

void Recorder::begin_measurement() {
  const std::lock_guard lock(mutex_);
  is_measuring_ = true;
}

SubscriberState Recorder::copy_state(const SubscriberState& subscriber) const {
  const std::lock_guard lock(mutex_);
  return subscriber;
}

std::string Recorder::get_last_error() const {
  const std::lock_guard lock(mutex_);
  return last_error_;
}

Measurements Recorder::get_measurements() const {
  const std::lock_guard lock(mutex_);
  Measurements measurements = measurements_;
  for (const auto& [range, arrival] : range_arrivals_) {
    for (uint64_t index = 0; index < range.second; ++index) {
      merge_arrival(measurements.arrivals[range.first - index], arrival, 0);
    }
  }
  return measurements;
}

LightweightSubscriber::LightweightSubscriber(Recorder& recorder, SubscriberState state, client::SessionGroup& group,
                                             client::SessionOptions options, RestartQueue* restart_queue)
    : Subscriber(recorder, state), group_(group), options_(std::move(options)), restart_queue_(restart_queue) {
  if (options_.cached_epoch) state_.epoch = options_.cached_epoch->state.epoch;
  restart_session();
  options_.cached_epoch = nullptr;
}

void LightweightSubscriber::restart_session() {
  is_replaying_ = session_.has_value();
  session_.emplace(group_, options_, static_cast<client::SessionListener&>(*this));
  if (options_.daemon_id) session_->boot_daemon({make_daemon_address(*options_.daemon_id)});
}

void LightweightSubscriber::handle_epoch(const client::VerifiedEpochPtr& epoch) {
  if (is_replaying_ && epoch->state.epoch <= state_.epoch) {
    recorder_.record_repeated_epoch(epoch->state.epoch, epoch->state.hash, !epoch->delta);
    return;
  }
  is_replaying_ = false;
  const EpochNumber number = epoch->state.epoch;
  ++unrecorded_epoch_count_;
  if (epoch->delta && number == state_.epoch + unrecorded_epoch_count_ && number < session_->get_batch_end_epoch())
    return;
  recorder_.record_epoch(state_, number, epoch->state.hash, !epoch->delta, std::exchange(unrecorded_epoch_count_, 0));
}

void LightweightSubscriber::handle_status_change() {
  recorder_.record_status(state_, session_->is_connected(), session_->is_stale());
  if (!session_->is_connected() && restart_queue_ != nullptr) std::exchange(restart_queue_, nullptr)->push_back(this);
}

void LightweightSubscriber::handle_disconnect(const Error& error) {
  recorder_.record_disconnect(get_name(error.code), error.message);
}

std::unique_ptr<Subscriber> create_library_subscriber(Recorder& recorder, SubscriberState state,
                                                      const std::filesystem::path& config_file,
                                                      const client::SessionOptions& options) {
  return std::make_unique<LibrarySubscriber>(recorder, state, config_file, options);
}

}  // namespace clustermap::sim
