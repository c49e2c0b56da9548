// A client of the object store. It prints its instance id, and then answers one request per line of standard input:
//   put NAME VALUE   ok, too_large (over 16 MiB as JSON), full, denied or timeout. After the last three, an attempt
//                    may still have taken effect.
//   get NAME         ok VALUE, absent, denied or timeout
// The object NAMESPACE/NAME belongs to that namespace. An INSTANCE_ID that is bound to a key needs that KEY_FILE.
// The replacement of a fenced instance is given the fence's epoch as MIN_EPOCH, and then needs no barrier.
#include <iostream>
#include <random>
#include <sstream>
#include <thread>

#include "protocol.h"

namespace object_store {
namespace {

constexpr Duration kRequestTimeout{60'000};
constexpr Duration kRetryDelay{10};

// Sends `request` to the primary of the newest map until one answers.
std::string send_request(const clustermap::Client& client, const std::string& pool_name, Json request) {
  if (is_value_too_large(request)) return "too_large";
  const std::string name = request.at("name");
  for (const Duration deadline = get_boot_time() + kRequestTimeout; get_boot_time() < deadline;) {
    const ClusterMap map = client.get_map();
    const clustermap::Location location = map.locate_object(pool_name, name);
    request.update({{"epoch", map.get_epoch()}, {"pool_id", location.pool_id}});
    try {
      if (!location.primary) throw std::runtime_error("the PG has no daemon that is up");
      const Json response = call_daemon(client, map, *location.primary, request, [&] {
        return get_boot_time() < deadline && !client.get_status().is_denied &&
               client.get_map().locate_object(pool_name, name).primary == location.primary;
      });
      if (response.contains("denied")) return "denied";
      if (response.contains("full")) return "full";
      if (response.contains("value")) return "ok " + response["value"].get<std::string>();
      return request.at("type") == "put" ? "ok" : "absent";
    } catch (const std::exception&) {
      // A fenced client gets no further maps, and could look for the primary forever.
      if (client.get_status().is_denied) return "denied";
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
  return "timeout";
}

}  // namespace
}  // namespace object_store

int main(int argc, char** argv) try {
  if (argc != 5 && argc != 6) {
    throw std::invalid_argument(
        "usage: object-store-client CONFIG_FILE KEY_FILE CLIENT_NAME[/INSTANCE_ID] POOL [MIN_EPOCH]");
  }
  clustermap::ClientOptions options{.config_file = argv[1], .sections = {.access = false}};
  std::istringstream identity(argv[3]);
  std::getline(std::getline(identity, options.client_name, '/'), options.instance_id);
  clustermap::Client client(options, clustermap::PrivateKey::load_file(argv[2]));
  // Only the epochs until its start can fence a predecessor. A later one may never reach the daemons without quorum.
  const clustermap::Epoch min_epoch =
      (argc == 6 ? client.wait_for_epoch(std::stoull(argv[5])) : client.wait_until_fresh()).get_epoch();
  std::random_device random_source;
  const uint64_t session_id = std::uniform_int_distribution<uint64_t>()(random_source);
  std::cout << client.get_instance_id() << '\n';
  uint64_t request_number = 0;
  for (std::string line; std::getline(std::cin, line);) {
    std::string type;
    std::string name;
    std::string value;
    std::istringstream words(line);
    if (!(words >> type >> name) || (type != "get" && type != "put")) {
      throw std::invalid_argument("the line '" + line + "' is neither 'put NAME VALUE' nor 'get NAME'");
    }
    std::getline(words >> std::ws, value);
    const object_store::Json request = {{"type", type},
                                        {"name", name},
                                        {"value", value},
                                        {"min_epoch", min_epoch},
                                        {"session_id", session_id},
                                        {"request_number", ++request_number}};
    std::cout << object_store::send_request(client, argv[4], request) << '\n';
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
