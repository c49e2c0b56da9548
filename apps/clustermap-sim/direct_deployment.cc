#include <fmt/format.h>

#include "clustermap-sim/caching_verifier.h"
#include "clustermap-sim/deployment.h"

namespace clustermap::sim {
namespace {

constexpr size_t kSharedEpochCount = 4096;
constexpr size_t kMaxStartingSubscribers = 64;

client::SessionGroupOptions make_group_options() {
  return {.verifier = std::make_unique<CachingVerifier>(kSharedEpochCount)};
}

// One source address has about 28,000 ports for each relay address.
std::string choose_source_address(const ClientConfig& config, uint32_t process_index) {
  const auto is_loopback = [](const net::Endpoint& member) { return member.host.starts_with("127."); };
  if (!std::ranges::all_of(config.members, is_loopback)) return {};
  return fmt::format("127.1.{}.{}", process_index / 200, 1 + process_index % 200);
}

class DirectDeployment final : public Deployment {
 public:
  DirectDeployment(Recorder& recorder, std::filesystem::path config_file, const ClusterAccess& access,
                   const Assignment& assignment)
      : recorder_(recorder),
        config_file_(std::move(config_file)),
        source_address_(choose_source_address(access.config, assignment.process_index)),
        has_stalled_subscribers_(assignment.stalled_count > 0),
        group_(access.config, kPublishedSections, make_group_options()),
        stalled_group_(access.config, kPublishedSections, make_group_options()),
        map_source_(recorder, {.is_live = false}, group_,
                    {.client_name = std::string(kObserverName),
                     .instance_id = generate_instance_id(),
                     .private_key = access.derive_secret(kObserverName),
                     .source_address = source_address_},
                    nullptr) {}

  void process_events(bool skips_stalled_subscribers) override {
    group_.process_events({});
    if (has_stalled_subscribers_ && !skips_stalled_subscribers) stalled_group_.process_events({});
    for (LightweightSubscriber* subscriber : std::exchange(restart_queue_, {})) subscriber->restart_session();
  }

  size_t get_start_limit() const override { return map_source_.get_state().is_current ? kMaxStartingSubscribers : 0; }

  std::unique_ptr<Subscriber> create_subscriber(SubscriberPlan plan) override {
    plan.options.source_address = source_address_;
    plan.options.cached_epoch = map_source_.get_epoch();
    if (plan.uses_callbacks) return create_library_subscriber(recorder_, plan.state, config_file_, plan.options);
    return std::make_unique<LightweightSubscriber>(recorder_, plan.state, plan.is_stalled ? stalled_group_ : group_,
                                                   plan.options, plan.drops_cache ? &restart_queue_ : nullptr);
  }

 private:
  Recorder& recorder_;
  std::filesystem::path config_file_;
  std::string source_address_;
  bool has_stalled_subscribers_;
  client::SessionGroup group_;
  client::SessionGroup stalled_group_;
  // Downloads the map once. The lightweight subscribers start from its epoch, as from a cache on disk.
  LightweightSubscriber map_source_;
  LightweightSubscriber::RestartQueue restart_queue_;
};

}  // namespace

std::unique_ptr<Deployment> create_direct_deployment(Recorder& recorder, const std::filesystem::path& config_file,
                                                     const ClusterAccess& access, const Assignment& assignment) {
  return std::make_unique<DirectDeployment>(recorder, config_file, access, assignment);
}

}  // namespace clustermap::sim
