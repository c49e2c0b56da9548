// Seeded partitions of the data network. LIVENESS_SEED=N runs one seed and prints its scenario.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;
using Daemon = SimulatedFleet::Daemon;

constexpr uint64_t kSeedCount = 10'000;
constexpr uint64_t kSeedsPerTest = 500;
constexpr ServiceTime kMaxMarkDownDelay = 10s;
constexpr ServiceTime kMaxNoticeDelay = 2s;
// It reaches both of the sides 0 and 1, which have lost each other.
constexpr uint32_t kBridgeSide = UINT32_MAX;

class RandomPartition {
 public:
  explicit RandomPartition(uint64_t seed) : engine_(seed), shape_(draw_shape()), fleet_(shape_, seed) {}

  // Returns the first violation, or an empty string.
  std::string run_scenario() {
    draw_sides();
    std::vector<uint32_t> majority_sides;
    for (const uint32_t side : std::set(sides_.begin(), sides_.end())) {
      if (fleet_.has_witness_majority([&](const Daemon& daemon) { return get_side(daemon) == side; }))
        majority_sides.push_back(side);
    }
    const bool has_bridge = std::ranges::count(sides_, kBridgeSide) > 0;
    if (majority_sides.size() == 1 && !has_bridge) majority_side_ = majority_sides.front();
    draw_peers();
    draw_notice_faults();
    fleet_.run_for(1s + draw_index(10) * SimulatedFleet::kStep);
    const ServiceTime start_time = fleet_.now;
    fleet_.is_link_up = [this](const Daemon& left, const Daemon& right) { return is_link_up(left, right); };
    for (Daemon& daemon : fleet_.daemons) daemon.reaches_service = !is_minority_silent_ || is_in_majority(daemon);
    fleet_.run_for(majority_side_ ? 13s : 20s);
    if (std::string violation = majority_side_ ? check_majority(start_time) : check_one_side(); !violation.empty())
      return violation;
    return draw_index(10) == 0 ? check_repair() : "";
  }

  bool has_one_majority() const { return majority_side_.has_value(); }

  std::string describe_scenario() const {
    std::string text =
        fmt::format("{}; loss {}; silent minority {}\n", description_, fleet_.notice_loss_ratio, is_minority_silent_);
    for (const Daemon& daemon : fleet_.daemons) {
      text += fmt::format("{} site{} rack{} host{} side={} delay={} up={} downs={} at={} peers={}\n", daemon.record.id,
                          daemon.site, daemon.rack, daemon.host, get_side(daemon), daemon.notice_delay.count(),
                          daemon.record.up, daemon.down_count, daemon.first_down_time.value_or(0s).count(),
                          daemon.peer_ids);
    }
    return text;
  }

 private:
  uint32_t draw_index(size_t count) { return engine_() % count; }
  const Daemon& draw_daemon() { return fleet_.daemons[draw_index(fleet_.daemons.size())]; }
  uint32_t get_side(const Daemon& daemon) const { return sides_[daemon.record.id]; }
  bool is_in_majority(const Daemon& daemon) const { return get_side(daemon) == majority_side_; }
  bool is_link_up(const Daemon& left, const Daemon& right) const {
    return get_side(left) == get_side(right) || get_side(left) == kBridgeSide || get_side(right) == kBridgeSide;
  }

  FleetShape draw_shape() {
    while (true) {
      const FleetShape shape{1 + draw_index(3), 1 + draw_index(6), 1 + draw_index(5), 1 + draw_index(2)};
      const uint32_t host_count = shape.site_count * shape.racks_per_site * shape.hosts_per_rack;
      if (host_count >= 3 && host_count * shape.daemons_per_host <= 36) return shape;
    }
  }

  // Repeats until some link is cut.
  void draw_sides() {
    constexpr std::array kLevels{&Daemon::host, &Daemon::rack, &Daemon::site};
    constexpr std::array kLevelNames{"hosts", "racks", "sites"};
    constexpr std::array kPatternNames{"isolated each", "isolated together", "split at random", "bridged"};
    do {
      const uint32_t level = draw_index(kLevels.size());
      const uint32_t pattern = draw_index(kPatternNames.size());
      description_ = fmt::format("{} {}", kLevelNames[level], kPatternNames[pattern]);
      std::vector<uint32_t> domain_sides(fleet_.daemons.back().*kLevels[level] + 1);
      const uint32_t count = 1 + draw_index(3);
      for (uint32_t index = 0; pattern < 2 && index < count; ++index)
        domain_sides[draw_index(domain_sides.size())] = pattern == 0 ? index + 1 : 1;
      for (uint32_t& side : domain_sides) {
        if (pattern == 2) side = draw_index(std::max(count, 2U));
        if (pattern == 3) side = std::array{0U, 1U, kBridgeSide}[draw_index(3)];
      }
      sides_.clear();
      for (const Daemon& daemon : fleet_.daemons) sides_.push_back(domain_sides[daemon.*kLevels[level]]);
    } while (std::ranges::all_of(fleet_.daemons, [&](const Daemon& left) {
      return std::ranges::all_of(fleet_.daemons, [&](const Daemon& right) { return is_link_up(left, right); });
    }));
  }

  // With one majority, the peers do not matter. Otherwise only reports show the sides, and so each daemon has a peer on
  // every host, as in a cluster with many PGs.
  void draw_peers() {
    const uint32_t pattern = majority_side_ ? draw_index(4) : 4;
    const uint32_t peer_host = draw_daemon().host;
    for (const Daemon& daemon : fleet_.daemons) {
      for (const Daemon& peer : fleet_.daemons) {
        const std::array is_peer{
            false, peer.host == peer_host, peer.rack == (daemon.rack ^ 1), draw_index(fleet_.daemons.size()) < 3,
            peer.record.id % shape_.daemons_per_host == daemon.record.id % shape_.daemons_per_host};
        if (is_peer[pattern]) fleet_.add_peers(daemon.record.id, peer.record.id);
      }
    }
  }

  void draw_notice_faults() {
    fleet_.notice_loss_ratio = draw_index(2) == 0 ? 0 : 0.05;
    const uint32_t delay_pattern = draw_index(3);
    const uint32_t late_side = get_side(draw_daemon());
    is_minority_silent_ = majority_side_ && draw_index(4) == 0;
    const bool loses_majority_reports = majority_side_ && !is_minority_silent_ && draw_index(4) == 0;
    for (Daemon& daemon : fleet_.daemons) {
      if (delay_pattern == 1)
        daemon.notice_delay = draw_index(kMaxNoticeDelay / SimulatedFleet::kStep + 1) * SimulatedFleet::kStep;
      if (delay_pattern == 2 && get_side(daemon) == late_side) daemon.notice_delay = kMaxNoticeDelay;
      daemon.loses_all_reports = loses_majority_reports && is_in_majority(daemon);
      // Nothing but the beacon timeout can detect a daemon that reaches neither the service nor a peer that does.
      while (is_minority_silent_ &&
             std::ranges::none_of(daemon.peer_ids, [&](DaemonId id) { return is_in_majority(fleet_.daemons[id]); }) &&
             !is_in_majority(daemon)) {
        fleet_.add_peers(daemon.record.id, draw_daemon().record.id);
      }
    }
  }

  std::string check_majority(ServiceTime start_time) const {
    for (const Daemon& daemon : fleet_.daemons) {
      const DaemonId id = daemon.record.id;
      if (is_in_majority(daemon)) {
        if (daemon.down_count > 0) return fmt::format("daemon {} of the majority went down", id);
      } else if (daemon.down_count != 1 || daemon.record.up) {
        return fmt::format("daemon {} of a minority went down {} times, and has up={}", id, daemon.down_count,
                           daemon.record.up);
      } else if (const ServiceTime delay = *daemon.first_down_time - start_time; delay > kMaxMarkDownDelay) {
        return fmt::format("daemon {} went down after {} ms", id, delay.count());
      }
    }
    return "";
  }

  std::string check_one_side() const {
    bool has_up_side = false;
    for (const Daemon& left : fleet_.daemons) {
      if (get_side(left) == kBridgeSide && left.down_count > 0)
        return fmt::format("daemon {} reaches all, but went down", left.record.id);
      has_up_side |= left.record.up && get_side(left) != kBridgeSide;
      for (const Daemon& right : fleet_.daemons) {
        if (left.record.up && right.record.up && !is_link_up(left, right))
          return fmt::format("daemons {} and {} are up, but do not reach each other", left.record.id, right.record.id);
        if (left.record.up && !right.record.up && get_side(left) == get_side(right))
          return fmt::format("daemon {} is down, although daemon {} of its side is up", right.record.id,
                             left.record.id);
      }
    }
    return has_up_side ? "" : "every side went down";
  }

  std::string check_repair() {
    fleet_.is_link_up = [](const Daemon&, const Daemon&) { return true; };
    for (Daemon& daemon : fleet_.daemons) daemon.reaches_service = true;
    fleet_.run_for(15s);
    for (const Daemon& daemon : fleet_.daemons) {
      if (!daemon.record.up) return fmt::format("daemon {} is down after the repair", daemon.record.id);
      if (is_in_majority(daemon) && daemon.down_count > 0)
        return fmt::format("daemon {} went down during the repair", daemon.record.id);
    }
    return "";
  }

  std::mt19937_64 engine_;
  FleetShape shape_;
  SimulatedFleet fleet_;
  std::vector<uint32_t> sides_;            // By daemon id.
  std::optional<uint32_t> majority_side_;  // Set if exactly one side reaches a majority of the witnesses.
  bool is_minority_silent_ = false;
  std::string description_;
};

class RandomPartitionTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomPartitionTest, OnlyTheMajorityOrElseOneSideStaysUp) {
  const char* single_seed = std::getenv("LIVENESS_SEED");  // NOLINT(concurrency-mt-unsafe): the test has one thread.
  size_t one_majority_count = 0;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    if (single_seed != nullptr && std::to_string(seed) != single_seed) continue;
    RandomPartition partition(seed);
    const std::string violation = partition.run_scenario();
    EXPECT_EQ(violation, "") << "seed " << seed;
    if (single_seed != nullptr) fmt::print("{}", partition.describe_scenario());
    one_majority_count += partition.has_one_majority() ? 1 : 0;
  }
  if (single_seed != nullptr) return;
  EXPECT_GT(one_majority_count, kSeedsPerTest / 3);
  EXPECT_LT(one_majority_count, kSeedsPerTest * 5 / 6);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPartitionTest, testing::Range<uint64_t>(0, kSeedCount, kSeedsPerTest));

}  // namespace
}  // namespace clustermap::test
