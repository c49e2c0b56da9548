#include "canary/canary.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <list>
#include <unordered_set>
#include <variant>

#include "canary/index_checker.h"
#include "canary/past_states.h"
#include "canary/probes.h"
#include "net/background_thread.h"
#include "protocol/canary.pb.h"
#include "protocol/framing.h"
#include "protocol/quarantine.h"
#include "protocol/relay_control.pb.h"
#include "replica_client/replica_client.h"

namespace clustermap::canary {
namespace {

using namespace std::chrono_literals;

constexpr auto kTickInterval = 500ms;
// A change of another record may also end a hold, so the map is probed again after this multiple of a probe's duration.
constexpr int kProbeIntervalFactor = 4;
// A relay that does not read gets the newest verdict at a later tick.
constexpr size_t kMaxQueuedBytes = 64 << 10;
constexpr size_t kMaxCleanPageCount = 1 << 16;

class Canary {
 public:
  Canary(net::EventLoop& loop, const NodeConfig& config)
      : loop_(loop),
        replica_(
            loop, config, pb::ROLE_RELAY, kPublishedSections,
            {.on_snapshot = [this] { handle_snapshot(); }, .on_update = std::bind_front(&Canary::handle_update, this)}),
        listener_(net::listen_unix(loop, config.canary_socket, std::bind_front(&Canary::add_relay, this))) {
    tick_timer_.start_periodic(kTickInterval, [this] {
      probe_if_due();
      send_verdict();
      if (std::holds_alternative<Holding>(state_)) send_warnings();
    });
  }

 private:
  // The map has changed other than by a delta, and no probe of it has ended.
  struct Unchecked {};
  struct Following {
    IndexChecker checker;
    RecordSet records;  // Those that `checker` has seen last.
  };
  struct Holding {
    std::string key;
    std::optional<std::string> value;
    net::Clock::time_point next_probe_time;
  };
  using Relay = std::shared_ptr<net::Connection>;

  void handle_snapshot() {
    if (std::holds_alternative<Following>(state_)) state_ = Unchecked{};
    probe_if_due();
  }

  void handle_update(const pb::StateUpdate& update) {
    auto* following = std::get_if<Following>(&state_);
    if (following == nullptr) return probe_if_due();
    const RecordSet& records = replica_.get_state().records;
    run_indexing([&] { following->checker.check_delta(update.delta(), following->records, records); }, kCpuLimit);
    verdict_.set_epoch(replica_.get_state().epoch);
    send_verdict();
    following->records = records;
  }

  // A map is first indexed in a child, so that one which always fails does not end this process at each start.
  void probe_if_due() {
    const EpochState& state = replica_.get_state();
    if (is_probing_ || state.epoch == 0 || std::holds_alternative<Following>(state_)) return;
    const auto* holding = std::get_if<Holding>(&state_);
    const net::Clock::time_point now = net::Clock::now();
    if (holding != nullptr && state.records.find_record(holding->key) == holding->value &&
        now < holding->next_probe_time) {
      return;
    }
    is_probing_ = true;
    map_thread_.run_task([state] { return find_poison_key(state); },
                         [this, state, now](const std::optional<std::string>& key) {
                           is_probing_ = false;
                           key ? hold_feed(state, *key, net::Clock::now() - now) : follow_feed();
                         });
  }

  void hold_feed(const EpochState& state, const std::string& key, net::Clock::duration probe_duration) {
    const auto* previous = std::get_if<Holding>(&state_);
    if (previous == nullptr || previous->key != key) spdlog::error("feed_held epoch={} key={:?}", state.epoch, key);
    state_ = Holding{
        key, std::optional<std::string>(state.records.find_record(key)),
        net::Clock::now() + std::max<net::Clock::duration>(kTickInterval, kProbeIntervalFactor * probe_duration)};
    verdict_.clear_base_epoch();
    verdict_.clear_epoch();
    verdict_.set_is_holding(true);
    send_verdict();
    send_warnings();
    probe_if_due();
    if (verdict_.last_good_epoch() == 0 && !std::exchange(is_searching_, true)) search_good_epoch(key, state.epoch);
  }

  // For a relay that has started during the hold. After an error, the next probe of the map starts another search.
  void search_good_epoch(const std::string& poison_key, EpochNumber poison_epoch) {
    load_state_before_write(replica_, poison_key, poison_epoch, [this](const Result<EpochState>& state) {
      is_searching_ = state && verdict_.is_holding();
      if (!is_searching_) return;
      map_thread_.run_task([state = *state] { return find_poison_key(state); },
                           [this, epoch = state->epoch](const std::optional<std::string>& key) {
                             if (key) return search_good_epoch(*key, epoch);
                             is_searching_ = false;
                             if (verdict_.is_holding()) verdict_.set_last_good_epoch(epoch);
                             send_verdict();
                           });
    });
  }

  // The newest map may be later than the one that was probed.
  void follow_feed() {
    const EpochState& state = replica_.get_state();
    run_indexing([&] { state_ = Following{IndexChecker(state.records), state.records}; }, kCpuLimit);
    if (verdict_.is_holding()) spdlog::info("feed_released epoch={}", state.epoch);
    verdict_.Clear();
    verdict_.set_base_epoch(state.epoch);
    verdict_.set_epoch(state.epoch);
    send_verdict();
    send_warnings();
  }

  void send_verdict() {
    pb::CanaryEvent event;
    *event.mutable_verdict() = verdict_;
    for (const Relay& relay : relays_) {
      if (relay->get_queued_bytes() < kMaxQueuedBytes) relay->send_message(event);
    }
    loop_.flush_connections();
  }

  void send_warnings() {
    pb::GatewayMessage message;
    pb::MemberWarnings& warnings = *message.mutable_canary_warnings();
    if (const auto* holding = std::get_if<Holding>(&state_)) {
      pb::ReplicaStatus::Warning& warning = *warnings.add_warnings();
      warning.set_code("feed_held");
      warning.set_message(fmt::format(
          "the subscribers' code fails on the record {:?}, so they receive no epoch and turn stale", holding->key));
      warning.set_remedy("delete or replace the record, by a command or with `clustermapd repair`, and report the bug");
    }
    replica_.send_routed_message(pb::RoutedMessage::THIS_MEMBER, pb::ROLE_GATEWAY, message);
  }

  void add_relay(net::ConnectionPtr connection) {
    const auto position = relays_.emplace(relays_.end(), std::move(connection));
    (*position)->start({.on_frame = [this, position](std::string_view payload) { check_page(*position, payload); },
                        .on_close = [this, position](const std::string&) { relays_.erase(position); }});
    send_verdict();
  }

  // One thread answers all pages, so the answers are in order.
  void check_page(const Relay& relay, std::string_view payload) {
    page_thread_.run_task(
        [this, payload = std::string(payload)] {
          pb::CanaryEvent event;
          pb::WriteSet& records = *event.mutable_poison_records();
          const size_t hash = std::hash<std::string>()(payload);
          pb::HistoryPage page;
          if (!clean_page_hashes_.contains(hash) && parse_message(payload, page)) records = list_poison_records(page);
          if (clean_page_hashes_.size() >= kMaxCleanPageCount) clean_page_hashes_.clear();
          if (records.writes().empty()) clean_page_hashes_.insert(hash);
          return event;
        },
        [weak_relay = std::weak_ptr(relay)](const pb::CanaryEvent& event) {
          if (const Relay connection = weak_relay.lock()) connection->send_message(event);
        });
  }

  net::EventLoop& loop_;
  std::variant<Unchecked, Following, Holding> state_;
  bool is_probing_ = false;
  bool is_searching_ = false;
  pb::CanaryEvent::Verdict verdict_;
  ReplicaClient replica_;
  std::list<Relay> relays_;
  std::unique_ptr<net::Listener> listener_;
  net::Timer tick_timer_{loop_};
  std::unordered_set<size_t> clean_page_hashes_;  // Of `page_thread_`. All relay processes load the same pages.
  net::BackgroundThread map_thread_{loop_};
  net::BackgroundThread page_thread_{loop_};
};

}  // namespace

int run_canary(const NodeConfig& config) {
  // Only for its handlers and its CPU timer: the probes name a record, so no failure is recorded.
  enable_quarantine("/dev/null", QuarantineScope::kSubscriber);
  net::EventLoop loop;
  Canary canary(loop, config);
  loop.handle_signal(SIGTERM, [&] { loop.stop(); });
  loop.run();
  return 0;
}

}  // namespace clustermap::canary
