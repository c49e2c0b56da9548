// Times the identity proofs of the data path beside plain Ed25519, in thread CPU time. The map has 60,000 clients,
// each with an instance that is bound to a key.
#include <fmt/core.h>

#include <ctime>

#include "client/identity/proofs.h"
#include "client/index/map_state.h"
#include "net/ed25519.h"
#include "unit/client/epoch_builder.h"

namespace {

using namespace clustermap;
using namespace clustermap::client;

constexpr uint32_t kClientCount = 60'000;
constexpr uint32_t kProverCount = 2000;
constexpr int kRoundCount = 3;
constexpr std::string_view kClusterId = "benchmark";

double read_cpu_time_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// `operation` takes the index of a prover, and returns whether its result is right.
void measure_operation(std::string_view name, uint32_t pass_count, const auto& operation) {
  const double start_time_us = read_cpu_time_us();
  for (uint32_t count = 0; count < pass_count * kProverCount; ++count) {
    if (!operation(count % kProverCount)) throw std::runtime_error(fmt::format("{} has a wrong result", name));
  }
  fmt::print("{:<24} {:8.2f} us\n", name, (read_cpu_time_us() - start_time_us) / pass_count / kProverCount);
}

SubscriptionOptions make_client_options(uint32_t index) {
  return {.client_name = fmt::format("vm-{}", index), .instance_id = "1", .private_key = fmt::format("{:032}", index)};
}

ClusterMap make_cluster_map() {
  test::EpochBuilder builder;
  for (uint32_t index = 0; index < kClientCount; ++index) {
    const SubscriptionOptions options = make_client_options(index);
    fb::ClientT client = test::make_client(options.client_name, std::string(32, 'k'), {{1, 3}});
    client.is_assigned = true;
    client.instance_ids = {options.instance_id};
    fb::InstanceKeyT& binding = *client.instance_keys.emplace_back(std::make_unique<fb::InstanceKeyT>());
    binding.instance_id = options.instance_id;
    const std::string public_key = net::SigningKey(options.private_key).get_public_key();
    binding.public_key.assign(public_key.begin(), public_key.end());
    builder.put_object(client);
  }
  return advance_map({}, builder.seal_snapshot());
}

}  // namespace

int main() try {
  const ClusterMap map = make_cluster_map();
  const SubscriptionOptions daemon{.daemon_id = 7, .instance_id = "1"};
  std::vector<SubscriptionOptions> provers(kProverCount);
  for (uint32_t index = 0; index < kProverCount; ++index)
    provers[index] = make_client_options(index * (kClientCount / kProverCount));
  const net::SigningKey key(provers[0].private_key);
  const std::string public_key = key.get_public_key();
  std::vector<std::string> signatures(kProverCount);
  std::vector<std::string> proofs(kProverCount);
  std::vector<PeerIdentity> peers(kProverCount);
  for (int round = 0; round < kRoundCount; ++round) {
    const auto make_binding = [round](uint32_t index) { return fmt::format("{:016}{:016}", round, index); };
    measure_operation("ed25519_sign", 1, [&](uint32_t index) {
      return !(signatures[index] = key.sign_message(make_binding(index))).empty();
    });
    measure_operation("prove_identity", 1, [&](uint32_t index) {
      proofs[index] = prove_identity({kClusterId, provers[index]}, {.daemon_id = 7}, make_binding(index));
      return !proofs[index].empty();
    });
    measure_operation("ed25519_verify", 1, [&](uint32_t index) {
      return net::verify_signature(public_key, make_binding(index), signatures[index]);
    });
    measure_operation("verify_identity", 1, [&](uint32_t index) {
      peers[index] = verify_proof_signature({kClusterId, daemon}, proofs[index], make_binding(index), "192.0.2.7");
      require_identity(map, peers[index]);
      return peers[index].name == provers[index].client_name;
    });
    measure_operation("check_identity", 100,
                      [&](uint32_t index) { return check_identity(map, peers[index]) == AccessDecision::kAllowed; });
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
