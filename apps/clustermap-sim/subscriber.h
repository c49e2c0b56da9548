#pragma once

#include <boost/container_hash/hash.hpp>
#include <memory>
#include <mutex>

#include "client/transport/session.h"
#include "clustermap-sim/control_protocol.h"
#include "clustermap/status_report.h"

namespace clustermap::sim {

// What the Recorder knows of one subscriber.
struct SubscriberState {
  EpochNumber epoch = 0;
  TimeNs outage_start_time = 0;  // 0 outside an outage.
  bool is_daemon = false;
  bool is_live = true;  // Counts toward latency. A stalled subscriber or a restarted daemon does not.
  bool is_disturbed = false;
  bool is_current = false;
  bool is_fenced = false;  // The service must deny it.
  bool is_denied = false;

  bool operator==(const SubscriberState&) const = default;
};

// Checks and times what the subscribers of one process receive. Thread-safe; it guards their SubscriberState too.
class Recorder {
 public:
  // Records epochs that were polled, which may skip some. Consecutive subscribers with the same change are recorded
  // once, at the time of the last. No other thread may use their states.
  class Batch {
   public:
    explicit Batch(Recorder& recorder) : recorder_(recorder) {}
    Batch(const Batch&) = delete;
    ~Batch() { flush_run(); }

    void record_epoch(SubscriberState& subscriber, EpochNumber epoch, const std::string& hash);

   private:
    void flush_run();

    Recorder& recorder_;
    std::optional<SubscriberState> previous_state_;  // Of each subscriber in the current run.
    EpochNumber epoch_ = 0;
    std::string hash_;
  };

  // `epoch` is the last of `epoch_count` consecutive epochs that arrived together. Its hash covers theirs.
  void record_epoch(SubscriberState& subscriber, EpochNumber epoch, const std::string& hash, bool is_snapshot,
                    uint64_t epoch_count = 1);
  // For an epoch that the subscriber had held before it dropped its cache.
  void record_repeated_epoch(EpochNumber epoch, const std::string& hash, bool is_snapshot);
  void record_status(SubscriberState& subscriber, bool is_connected, bool is_stale);
  void record_disconnect(const std::string& code, const std::string& message);
  void record_report(DaemonId reporter_id, DaemonId target_id);
  void record_violation(std::string_view check, std::string_view detail);
  void count_lookup();
  void count_feed_starts(uint64_t count, uint64_t rebalance_count);
  uint64_t get_failover_count() const;
  void count_generations(uint64_t count, uint64_t compaction_count);
  void count_library_subscriber();
  // Times and counts are recorded only after this call; violations always are.
  void begin_measurement();

  SubscriberState copy_state(const SubscriberState& subscriber) const;
  std::string get_last_error() const;
  Measurements get_measurements() const;

 private:
  void record_arrival(SubscriberState& subscriber, EpochNumber epoch, const std::string& hash, bool may_skip,
                      uint64_t epoch_count = 1);

  mutable std::mutex mutex_;
  bool is_measuring_ = false;
  Measurements measurements_;
  uint64_t failover_count_ = 0;
  // By the last epoch of a range and their number. Each epoch is filled in later, because that would delay the
  // subscribers.
  using EpochRange = std::pair<uint64_t, uint64_t>;
  std::unordered_map<EpochRange, EpochArrival, boost::hash<EpochRange>> range_arrivals_;
  std::string last_error_;
};

// A simulated daemon or client. A daemon boots as soon as it is connected.
class Subscriber {
 public:
  Subscriber(Recorder& recorder, SubscriberState state) : recorder_(recorder), state_(state) {}
  virtual ~Subscriber() = default;

  SubscriberState get_state() const { return recorder_.copy_state(state_); }
  virtual bool is_daemon_up() const = 0;
  virtual std::vector<DaemonId> list_witness_daemons() = 0;
  // The heartbeat was sent and has ended just now.
  virtual void record_heartbeat(DaemonId peer_id, bool is_answered) = 0;
  virtual void report_failure(DaemonId target_id) = 0;
  virtual void withdraw_report(DaemonId target_id) = 0;
  virtual void shut_down_daemon() = 0;
  // Only a daemon with an agent can do this.
  virtual void send_peering_request(const PeeringRequest&) { throw std::logic_error("the subscriber cannot peer"); }
  virtual void report_status(const StatusReport&) { throw std::logic_error("the subscriber cannot report its status"); }

 protected:
  Recorder& recorder_;
  SubscriberState state_;
};

// Shares verified epochs with the other sessions of its group.
class LightweightSubscriber final : public Subscriber, client::SessionListener {
 public:
  using RestartQueue = std::vector<LightweightSubscriber*>;

  // With a `restart_queue`, the subscriber adds itself to it when it first loses an established connection.
  LightweightSubscriber(Recorder& recorder, SubscriberState state, client::SessionGroup& group,
                        client::SessionOptions options, RestartQueue* restart_queue);

  // Only the first session has the cached epoch, so a later one downloads the whole map.
  void restart_session();
  const client::VerifiedEpochPtr& get_epoch() const { return session_->get_epoch(); }
  bool is_daemon_up() const override { return session_->is_daemon_up(); }
  std::vector<DaemonId> list_witness_daemons() override { return session_->list_witness_daemons(); }
  void record_heartbeat(DaemonId peer_id, bool is_answered) override {
    session_->record_heartbeat(peer_id, is_answered);
  }
  void report_failure(DaemonId target_id) override { session_->report_failure(target_id); }
  void withdraw_report(DaemonId target_id) override { session_->withdraw_failure_report(target_id); }
  void shut_down_daemon() override { session_->shut_down_daemon(); }

 private:
  void handle_epoch(const client::VerifiedEpochPtr& epoch) override;
  void handle_status_change() override;
  void handle_feed_start(const feed::FeedStart& start) override {
    recorder_.count_feed_starts(1, start.cause == "rebalance" ? 1 : 0);
  }
  void handle_disconnect(const Error& error) override;

  bool is_replaying_ = false;            // The session has not passed the last epoch of its predecessor.
  uint64_t unrecorded_epoch_count_ = 0;  // Of the batch that the session is delivering.
  std::optional<client::Session> session_;
  client::SessionGroup& group_;
  client::SessionOptions options_;
  RestartQueue* restart_queue_;
};

// Returns a subscriber that keeps a private map through the public client library, on that library's threads.
std::unique_ptr<Subscriber> create_library_subscriber(Recorder& recorder, SubscriberState state,
                                                      const std::filesystem::path& config_file,
                                                      const client::SessionOptions& options);

}  // namespace clustermap::sim
