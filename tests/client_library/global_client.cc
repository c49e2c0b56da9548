// Usage: global-client CONFIG_FILE KEY_FILE. Gets a map, and returns from main() while a global variable owns the
// client.
#include <clustermap/client.h>

#include <iostream>

namespace {
std::unique_ptr<clustermap::Client> global_client;
}

int main(int, char** arguments) try {
  global_client =
      std::make_unique<clustermap::Client>(clustermap::ClientOptions{.config_file = arguments[1], .client_name = "vm"},
                                           clustermap::PrivateKey::load_file(arguments[2]));
  global_client->wait_until_fresh();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
