#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>

#include "base/section.h"
#include "config/config.h"
#include "feed/epoch_verifier.h"

namespace clustermap::client {

struct SessionGroupOptions {
  std::unique_ptr<feed::EpochVerifier> verifier{};  // nullptr selects a plain one.
  std::filesystem::path identity_file{};            // The TLS client certificate of a relay, with its key.
  // Subscriber addresses to prefer in place of the standalone relays that the map lists. The members remain a fallback.
  std::optional<std::vector<net::Endpoint>> preferred_relays{};
  // Unless empty, the only subscriber addresses to use: no member, and nothing from the map.
  std::vector<net::Endpoint> fixed_relays{};
};

// What the sessions of one thread share: an epoll instance, timers, name lookups, the TLS context and the relay
// addresses. It must outlive its sessions. Not thread-safe.
class SessionGroup {
 public:
  struct State;

  // Throws std::runtime_error if `config.ca_file` or `options.identity_file` cannot be loaded.
  explicit SessionGroup(const ClientConfig& config, SectionMask sections = kPublishedSections,
                        SessionGroupOptions options = {});
  ~SessionGroup();

  // Waits until a socket is ready, a timer is due or `max_wait` has passed, and handles what is ready. Every
  // SessionListener call comes from here. Returns the number of descriptors that were ready.
  // milliseconds::max() is the cheapest `max_wait`, and creates a descriptor.
  size_t process_events(std::chrono::milliseconds max_wait);
  // For a caller with its own event loop: readable while process_events({}) has work, timers included.
  int get_descriptor() const;
  // For a caller whose event loop is process_events(), which saves a system call for each epoch: calls `handler` while
  // `descriptor` is readable. `descriptor` must stay open for as long as process_events() is called.
  void watch_descriptor(int descriptor, std::function<void()> handler);

 private:
  friend class Session;
  std::unique_ptr<State> state_;
};

}  // namespace clustermap::client
