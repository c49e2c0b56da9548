// One VM client of `bench/run host`. It prints the milliseconds until its first fresh map, and then locates an object
// once per second until its standard input closes. Usage: host-client CONFIG_FILE KEY_FILE CACHE_DIRECTORY NAME
#include <clustermap/client.h>
#include <poll.h>

#include <iostream>

int main(int argument_count, char** arguments) try {
  if (argument_count != 5) throw std::invalid_argument("expected CONFIG_FILE KEY_FILE CACHE_DIRECTORY NAME");
  const auto start_time = std::chrono::steady_clock::now();
  clustermap::Client client({.config_file = arguments[1], .client_name = arguments[4], .cache_directory = arguments[3]},
                            clustermap::PrivateKey::load_file(arguments[2]));
  client.wait_until_fresh();
  const std::chrono::duration<double, std::milli> elapsed_time = std::chrono::steady_clock::now() - start_time;
  std::cout << elapsed_time.count() << '\n' << std::flush;
  pollfd input{0, POLLIN, 0};
  for (uint64_t number = 0; poll(&input, 1, 1000) == 0; ++number) {
    if (client.get_map().locate_object("sim-pool-0", std::to_string(number)).daemons.empty()) return 1;
  }
  return client.get_status().is_stale ? 1 : 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
