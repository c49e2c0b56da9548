// Usage: mock-daemons MEMBER_CONFIG FIRST_FAILED_ID FAILED_COUNT
//
// Takes the place of a member's relay, and sends the notices of every daemon in the map as the library would. The
// daemons boot, report their PGs, report the failed ones, and request acting sets once those are marked out. After each
// stage it checks the map, and prints one line of JSON. With FAILED_COUNT 0, the daemons report until it is terminated.
#include <fmt/core.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "base/features.h"
#include "controller/pg_locator.h"
#include "feed/notice_age.h"
#include "map/acting_requests.h"
#include "map/keys.h"
#include "map/witnesses.h"
#include "relay/notice_batcher.h"

namespace clustermap {
namespace {

using namespace std::chrono_literals;

constexpr auto kTickInterval = 10ms;
constexpr int64_t kTicksPerSecond = 1s / kTickInterval;
constexpr int64_t kStatusIntervalTicks = 5 * kTicksPerSecond;
constexpr int64_t kBeaconIntervalTicks = 10 * kTicksPerSecond;
constexpr int64_t kReportSpreadTicks = 2 * kTicksPerSecond;
constexpr int kReportersPerTarget = 3;
constexpr int kMaxPgsPerNotice = 32;
// With about 100 copies, a daemon is 40% full.
constexpr uint64_t kPgBytes = uint64_t{29} << 30;
constexpr uint64_t kCapacityBytes = uint64_t{7} << 40;

class MockDaemons {
 public:
  MockDaemons(net::EventLoop& loop, const NodeConfig& config, DaemonId first_failed_id, size_t failed_count)
      : replica_(loop, config, pb::ROLE_RELAY, kPublishedSections,
                 {.on_update = [this](const pb::StateUpdate& update) { count_epoch(update.delta()); },
                  .on_routed_message = [this](const pb::RoutedMessage& message) { answer_query(message); }}),
        first_failed_id_(first_failed_id),
        failed_count_(failed_count),
        timer_(loop) {
    batcher_.emplace(loop, replica_);
    timer_.start_periodic(kTickInterval, [this, &loop] {
      for (const int64_t due_tick = (net::Clock::now() - start_time_) / kTickInterval; tick_ < due_tick; ++tick_)
        send_due_notices();
      if (!advance_stage()) loop.stop();
    });
  }

 private:
  enum class Stage { kConnect, kBoot, kStatus, kFailure, kMarkOut, kPeering };
  struct Daemon {
    std::vector<pb::DaemonNotice> status_notices;
    std::vector<pb::DaemonNotice::ActingRequest> acting_requests;
    uint64_t used_bytes = 0;
  };
  struct Report {
    DaemonId reporter_id;
    DaemonId target_id;
    int64_t first_tick;
  };

  const RecordSet& get_records() const { return replica_.get_state().records; }
  const fb::Daemon& get_record(DaemonId id) const {
    return *map::find_decoded<fb::Daemon>(get_records(), map::make_daemon_key(id));
  }
  bool is_failing(DaemonId id) const { return id >= first_failed_id_ && id - first_failed_id_ < failed_count_; }
  bool is_running(DaemonId id) const { return stage_ < Stage::kFailure || !is_failing(id); }

  void count_epoch(const pb::EpochDelta& delta) {
    const auto is_progress = [this](const pb::Write& write) {
      if (stage_ == Stage::kPeering) return write.key().starts_with(map::kActingGroupPrefix);
      return write.key().starts_with(map::kDaemonPrefix) &&
             map::find_decoded<fb::Daemon>(get_records(), write.key())->up() == (stage_ == Stage::kBoot);
    };
    if (std::ranges::none_of(delta.writes(), is_progress)) return;
    epoch_times_s_.push_back(std::chrono::duration<double>(net::Clock::now() - stage_start_time_).count());
  }

  void answer_query(const pb::RoutedMessage& message) {
    pb::RelayQuery query;
    if (!query.ParseFromString(message.payload())) return;
    if (query.clock_probe_ns() != 0) batcher_->answer_clock_probe(message.source(), query.clock_probe_ns());
    for (const DaemonId id : query.beacon_daemon_ids()) send_beacon(id);
  }

  void send_notice(DaemonId id, pb::DaemonNotice notice) {
    if (!is_running(id)) return;
    pb::DaemonNoticeBatch::Entry entry;
    entry.set_daemon_id(id);
    entry.set_instance_id("instance");
    entry.set_public_key(public_key_);
    notice.set_origin_time_ns(feed::encode_clock_reading(os::BootClock::now()));
    *entry.mutable_notice() = std::move(notice);
    batcher_->add_entry(std::move(entry));
  }

  void send_beacon(DaemonId id) {
    pb::DaemonNotice notice;
    notice.set_beacon(true);
    send_notice(id, std::move(notice));
  }

  // Calls `send` for each daemon once in `interval_ticks`.
  void visit_due_daemons(int64_t interval_ticks, const auto& send) {
    for (size_t id = tick_ % interval_ticks; id < daemons_.size(); id += interval_ticks) send(id);
  }

  void send_due_notices() {
    visit_due_daemons(kBeaconIntervalTicks, [this](DaemonId id) { send_beacon(id); });
    visit_due_daemons(kStatusIntervalTicks, [this](DaemonId id) {
      for (pb::DaemonNotice& notice : daemons_[id].status_notices) {
        notice.mutable_status_report()->set_epoch(replica_.get_state().epoch);
        notice.mutable_status_report()->set_used_bytes(daemons_[id].used_bytes);
        notice.mutable_status_report()->set_capacity_bytes(kCapacityBytes);
        send_notice(id, notice);
      }
    });
    if (stage_ == Stage::kBoot) visit_due_daemons(kTicksPerSecond, [this](DaemonId id) { send_boot(id); });
    if (stage_ == Stage::kPeering)
      visit_due_daemons(kTicksPerSecond, [this](DaemonId id) { send_acting_requests(id); });
    for (const Report& report : reports_) {
      if (tick_ >= report.first_tick && (tick_ - report.first_tick) % kTicksPerSecond == 0) send_report(report);
    }
  }

  void send_boot(DaemonId id) {
    if (get_record(id).up()) return;
    pb::DaemonNotice notice;
    notice.mutable_boot()->add_addresses(fmt::format("192.0.2.{}:{}", 1 + id % 250, 6800 + id / 250));
    notice.mutable_boot()->set_features(kSupportedFeatures);
    send_notice(id, std::move(notice));
  }

  void send_report(const Report& report) {
    const fb::Daemon& target = get_record(report.target_id);
    if (!target.up()) return;
    pb::DaemonNotice notice;
    notice.mutable_failure_report()->set_target_id(report.target_id);
    notice.mutable_failure_report()->set_target_up_from_epoch(target.up_from_epoch());
    notice.mutable_failure_report()->set_proof_mask(answered_mask_);
    notice.mutable_witness_status()->set_sequence(map::WitnessSet(get_records()).get_sequence());
    notice.mutable_witness_status()->set_answered_mask(answered_mask_);
    send_notice(report.reporter_id, std::move(notice));
  }

  // Returns whether the daemon still has requests.
  bool drop_stored_requests(DaemonId id) {
    std::erase_if(daemons_[id].acting_requests, [this](const pb::DaemonNotice::ActingRequest& request) {
      const map::DaemonList stored = map::find_acting_set(get_records(), request.pool_id(), request.pg()).daemons;
      if (!stored.empty() && stored != map::decode_daemon_list(request.daemons()))
        throw std::runtime_error(
            fmt::format("PG {} of pool {} has a wrong acting set", request.pg(), request.pool_id()));
      return !stored.empty();
    });
    return !daemons_[id].acting_requests.empty();
  }

  void send_acting_requests(DaemonId id) {
    if (!drop_stored_requests(id)) return;
    pb::DaemonNotice notice;
    notice.mutable_peering()->set_epoch(replica_.get_state().epoch);
    notice.mutable_peering()->mutable_acting_requests()->Add(daemons_[id].acting_requests.begin(),
                                                             daemons_[id].acting_requests.end());
    send_notice(id, std::move(notice));
  }

  void add_pg_status(PoolId pool_id, const map::Placement& placement) {
    std::vector<pb::DaemonNotice>& notices = daemons_[*placement.primary].status_notices;
    if (notices.empty() || notices.back().status_report().pgs_size() == kMaxPgsPerNotice) notices.emplace_back();
    pb::DaemonNotice::PgStatus& status = *notices.back().mutable_status_report()->add_pgs();
    status.set_pool_id(pool_id);
    status.set_pg(placement.pg);
    status.set_byte_count(kPgBytes);
    status.set_state(pb::DaemonNotice::PgStatus::CLEAN);
    pb::DaemonNotice::ActingRequest request;
    for (const auto& id : placement.up) {
      status.add_complete_daemon_ids(*id);
      daemons_[*id].used_bytes += kPgBytes;
      if (!is_failing(*id)) request.add_daemons(*id);
    }
    request.set_pool_id(pool_id);
    request.set_pg(placement.pg);
    if (!request.daemons().empty() && request.daemons_size() < status.complete_daemon_ids_size())
      degraded_pgs_.push_back(std::move(request));
  }

  void prepare_status_reports() {
    controller::PgLocator locator(get_records());
    get_records().scan_records(map::kPoolPrefix, "", [&](std::string_view, std::string_view value) {
      const fb::Pool& pool = *map::decode_record<fb::Pool>(value);
      for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) add_pg_status(pool.id(), *locator.locate_pg(pool, pg));
      return true;
    });
  }

  void prepare_failure_reports() {
    const map::WitnessSet witnesses(get_records());
    answered_mask_ = witnesses.get_full_mask();
    std::mt19937 engine(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): each run has the same reports.
    for (DaemonId id = first_failed_id_; is_failing(id); ++id) {
      answered_mask_ &= ~witnesses.get_mask(get_record(id));
      std::set<std::string_view> hosts;
      while (hosts.size() < kReportersPerTarget) {
        const DaemonId reporter_id = engine() % daemons_.size();
        if (is_failing(reporter_id) || !hosts.insert(map::to_view(get_record(reporter_id).host())).second) continue;
        reports_.push_back({reporter_id, id, tick_ + static_cast<int64_t>(engine() % kReportSpreadTicks)});
      }
    }
    std::cerr << "failed_witness_count=" << witnesses.get_count() - std::popcount(answered_mask_) << '\n';
  }

  void prepare_acting_requests() {
    controller::PgLocator locator(get_records());
    for (pb::DaemonNotice::ActingRequest& request : degraded_pgs_) {
      const auto& pool = *map::find_decoded<fb::Pool>(get_records(), map::make_pool_key(request.pool_id()));
      const map::Placement placement = *locator.locate_pg(pool, request.pg());
      request.set_mapping_hash(map::hash_mapping(placement));
      request.set_epoch(replica_.get_state().epoch);
      daemons_[*placement.primary].acting_requests.push_back(request);
    }
  }

  // Continues with the daemon that the previous call found unfinished.
  bool are_all_done(const auto& is_done) {
    while (next_checked_id_ < daemons_.size() && is_done(next_checked_id_)) ++next_checked_id_;
    return next_checked_id_ == daemons_.size();
  }

  bool is_stage_done() {
    switch (stage_) {
      case Stage::kConnect:
        return replica_.has_records() && !replica_.is_stale();
      case Stage::kBoot:
        return are_all_done([this](DaemonId id) { return get_record(id).up(); });
      case Stage::kStatus:
        // The witnesses change by one rack per second, and those of the boots may all be in the first site.
        if (const uint64_t version = map::WitnessSet(get_records()).get_version();
            std::exchange(witness_version_, version) != version)
          witness_time_ = net::Clock::now();
        return witness_version_ != 0 && net::Clock::now() > std::max(witness_time_ + 3s, stage_start_time_ + 8s);
      case Stage::kFailure:
        return failed_count_ > 0 && are_all_done([this](DaemonId id) { return get_record(id).up() != is_failing(id); });
      case Stage::kMarkOut:
        return are_all_done([this](DaemonId id) { return get_record(id).is_in() != is_failing(id); });
      case Stage::kPeering:
        return are_all_done([this](DaemonId id) { return !drop_stored_requests(id); });
    }
    return false;
  }

  void check_running_daemons() const {
    for (DaemonId id = 0; id < daemons_.size(); ++id) {
      if (is_running(id) && (!get_record(id).up() || get_record(id).recent_down_count() > 0))
        throw std::runtime_error(fmt::format("running daemon {} was marked down", id));
    }
  }

  // Returns false after the last stage.
  bool advance_stage() {
    if (!is_stage_done()) return true;
    constexpr std::array kStageNames{"connect", "boot", "status", "failure", "mark_out", "peering"};
    check_running_daemons();
    const nlohmann::json result{{"stage", kStageNames.at(static_cast<size_t>(stage_))},
                                {"epoch_times_s", std::exchange(epoch_times_s_, {})},
                                {"degraded_pg_count", degraded_pgs_.size()}};
    if (stage_ == Stage::kConnect) {
      get_records().scan_records(map::kDaemonPrefix, "", [this](std::string_view, std::string_view) {
        daemons_.emplace_back();
        return true;
      });
      public_key_ = map::to_view(get_record(0).public_key());
    }
    reports_.clear();
    if (stage_ == Stage::kBoot) prepare_status_reports();
    if (stage_ == Stage::kStatus) prepare_failure_reports();
    if (stage_ == Stage::kMarkOut) prepare_acting_requests();
    std::cout << result << '\n' << std::flush;
    if (stage_ == Stage::kPeering) return false;
    stage_ = static_cast<Stage>(static_cast<int>(stage_) + 1);
    next_checked_id_ = 0;
    stage_start_time_ = net::Clock::now();
    start_time_ = stage_start_time_ - tick_ * kTickInterval;
    return true;
  }

  ReplicaClient replica_;
  std::optional<relay::NoticeBatcher> batcher_;
  const DaemonId first_failed_id_;
  const size_t failed_count_;
  net::Timer timer_;
  net::Clock::time_point start_time_ = net::Clock::now();  // Of tick 0, without the time of the preparations.
  int64_t tick_ = 0;
  Stage stage_ = Stage::kConnect;
  net::Clock::time_point stage_start_time_;
  DaemonId next_checked_id_ = 0;
  std::vector<double> epoch_times_s_;
  std::string public_key_;  // All daemons have the same.
  std::vector<Daemon> daemons_;
  std::vector<pb::DaemonNotice::ActingRequest> degraded_pgs_;  // With the daemons that survive.
  std::vector<Report> reports_;
  map::WitnessMask answered_mask_ = 0;
  uint64_t witness_version_ = 0;
  net::Clock::time_point witness_time_;
};

}  // namespace
}  // namespace clustermap

int main(int argument_count, char** arguments) try {
  if (argument_count != 4)
    throw std::invalid_argument("usage: mock-daemons MEMBER_CONFIG FIRST_FAILED_ID FAILED_COUNT");
  clustermap::net::EventLoop loop;
  clustermap::MockDaemons daemons(loop, clustermap::load_node_config(arguments[1]), std::stoul(arguments[2]),
                                  std::stoul(arguments[3]));
  loop.run();
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
