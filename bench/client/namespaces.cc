// Times ClusterMap::authorize_namespace() in a cell of 250,000 VMs with two exclusive volumes each. All names are
// UUIDs. It checks every decision. Times are process CPU time.
#include <absl/random/zipf_distribution.h>
#include <fmt/core.h>

#include <ctime>
#include <random>

#include "base/encoding.h"
#include "client/subscription/map_source.h"
#include "map/access.h"
#include "unit/client/epoch_builder.h"
#include "unit/records/store_support.h"

namespace {

using namespace clustermap;

constexpr uint32_t kClientCount = 250'000;
constexpr uint32_t kFenceCount = 10'000;
constexpr uint32_t kRequestCount = 2'000'000;
constexpr uint32_t kGroupSize = 500;
constexpr PoolId kPoolId = 1;
constexpr uint8_t kReadWrite = map::kReadAccess | map::kWriteAccess;

struct Vm {
  ClientCredentials credentials;
  std::array<std::string, 2> volumes;
};

std::string make_uuid(std::mt19937_64& random) {
  return fmt::format("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", random() >> 32, random() >> 48, random() >> 48,
                     random() >> 48, random() >> 16);
}

Vm add_vm(test::EpochBuilder& builder, std::mt19937_64& random, uint32_t index) {
  const std::string key = make_uuid(random).substr(0, map::kPublicKeySize);
  Vm vm{{make_uuid(random), make_uuid(random), encode_base64(key), "10.1.2.3:40000"},
        {make_uuid(random), make_uuid(random)}};
  std::ranges::sort(vm.volumes);
  fb::ClientT client = test::make_client(vm.credentials.name, key, {});
  client.is_assigned = true;
  client.instance_ids = {vm.credentials.instance_id};
  client.locations.push_back(std::make_unique<fb::InstanceLocationT>(fb::InstanceLocationT{
      .instance_id = vm.credentials.instance_id, .host = fmt::format("host{}", index / 30), .site = "east"}));
  for (const std::string& volume : vm.volumes) {
    client.namespaces.push_back(std::make_unique<fb::NamespaceGrantT>(
        fb::NamespaceGrantT{.pool_id = kPoolId, .name = volume, .access = kReadWrite, .is_exclusive = true}));
    fb::NamespaceT record;
    record.pool_id = kPoolId;
    record.name = volume;
    record.attachments.push_back(std::make_unique<fb::AttachmentT>(
        fb::AttachmentT{.client = client.name, .access = kReadWrite, .is_exclusive = true}));
    builder.write_record(map::make_namespace_key(kPoolId, volume), map::encode_record(record));
  }
  builder.put_object(client);
  return vm;
}

// `make_request` returns the credentials and the namespace of a write. The requests are made in small groups, so that
// they are in the CPU's cache, like those that a daemon has just received. The map's records are not.
void measure_requests(const ClusterMap& map, std::string_view name, AccessDecision expected, const auto& make_request) {
  std::vector<std::pair<ClientCredentials, std::string>> requests(kGroupSize);
  std::clock_t total_time = 0;
  for (uint32_t count = 0; count < kRequestCount; count += kGroupSize) {
    std::ranges::generate(requests, make_request);
    const std::clock_t start_time = std::clock();
    for (const auto& [credentials, volume] : requests) {
      if (map.authorize_namespace(credentials, kPoolId, volume, Access::kWrite) != expected)
        throw std::runtime_error(fmt::format("unexpected decision for client {}", credentials.name));
    }
    total_time += std::clock() - start_time;
  }
  fmt::print("requests={} mean_us={:.2f}\n", name,
             static_cast<double>(total_time) * 1e6 / CLOCKS_PER_SEC / kRequestCount);
}

}  // namespace

int main() try {
  std::mt19937_64 random(std::random_device{}());
  test::EpochBuilder builder;
  std::vector<Vm> vms;
  vms.reserve(kClientCount);
  for (uint32_t index = 0; index < kClientCount; ++index) vms.push_back(add_vm(builder, random, index));
  for (uint32_t index = 0; index < kFenceCount; ++index)
    builder.write_record(map::make_instance_blocklist_key(vms[index].credentials.name, "fenced"), "");
  for (const char* key : {"t/", "p/", "a/block/ip/192.0.2.7/32", "a/fence/host:dead"}) builder.write_record(key, "");
  const ClientCredentials pool_writer{"pool-writer", "1", encode_base64(std::string(32, 'k')), "10.1.2.3:40000"};
  builder.put_object(test::make_client(pool_writer.name, std::string(32, 'k'), {{kPoolId, kReadWrite}}));

  StoreWriter writer;
  writer.publish_epoch(builder.seal_snapshot()->state);
  client::MapSource source;
  source.attach_reader(test::open_reader(writer));
  const ClusterMap map = source.get_map();

  const auto draw_vm = [&]() -> const Vm& { return vms[random() % kClientCount]; };
  const auto make_own_request = [&](const Vm& vm) { return std::pair(vm.credentials, vm.volumes[random() % 2]); };
  absl::zipf_distribution<uint32_t> zipf(kClientCount - 1, 1.1);
  measure_requests(map, "zipf", AccessDecision::kAllowed, [&] { return make_own_request(vms[zipf(random)]); });
  measure_requests(map, "uniform", AccessDecision::kAllowed, [&] { return make_own_request(draw_vm()); });
  measure_requests(map, "uniform_other_tenant", AccessDecision::kForbidden, [&] {
    const size_t index = random() % kClientCount;
    return std::pair(vms[index].credentials, vms[(index + 1) % kClientCount].volumes[0]);
  });
  measure_requests(map, "uniform_pool_grant", AccessDecision::kForbidden,
                   [&] { return std::pair(pool_writer, draw_vm().volumes[0]); });
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
