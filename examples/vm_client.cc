// A VM client: for each object name on standard input, prints the daemon that serves it.
#include <clustermap/client.h>

#include <iostream>

namespace {

void print_primary(const clustermap::ClusterMap& map, const std::string& pool_name, const std::string& object_name) {
  const clustermap::Location location = map.locate_object(pool_name, object_name);
  std::cout << "epoch=" << map.get_epoch() << " pg=" << location.pg;
  if (location.primary) {
    std::cout << " primary=" << *location.primary << " address=" << map.find_daemon(*location.primary)->addresses.at(0);
  }
  std::cout << '\n';
}

void print_status(clustermap::Client& /*client*/, const clustermap::ClientStatus& status) {
  // A real client stops its I/O when status.is_denied is set.
  std::cerr << (status.is_stale ? "stale " + status.error_message + "\n" : "fresh\n");
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 6) throw std::invalid_argument("usage: example-vm-client CONFIG_FILE KEY_FILE CACHE_DIRECTORY NAME POOL");
  clustermap::Client client(
      {.config_file = argv[1], .client_name = argv[4], .cache_directory = argv[3], .on_status_change = print_status},
      clustermap::PrivateKey::load_file(argv[2]));
  // A cached map satisfies this wait even if the map service is unreachable.
  client.wait_for_epoch(1);
  for (std::string object_name; std::getline(std::cin, object_name);) {
    print_primary(client.get_map(), argv[5], object_name);
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
