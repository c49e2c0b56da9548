#pragma once

#include <chrono>
#include <memory>

#include "base/section.h"
#include "config/config.h"

namespace clustermap::client {

// What the sessions of one thread share: an epoll instance, timers, the TLS context, the relay addresses and verified
// epochs. It must outlive its sessions. Only interrupt_wait() is thread-safe.
class SessionGroup {
 public:
  struct State;

  // `shared_epoch_count` is the number of recent epochs that are verified once for all sessions; 0 suits one session.
  // Throws std::runtime_error if `config.ca_file` cannot be loaded.
  explicit SessionGroup(const ClientConfig& config, SectionMask sections = kPublishedSections,
                        size_t shared_epoch_count = 0);
  ~SessionGroup();

  // Waits until a socket is ready, a timer is due or `max_wait` has passed, and handles what is ready. Every
  // SessionListener call comes from here. Returns the number of sockets that were ready.
  size_t process_events(std::chrono::milliseconds max_wait);
  // Ends the current or the next wait of process_events().
  void interrupt_wait();

 private:
  friend class Session;
  std::unique_ptr<State> state_;
};

}  // namespace clustermap::client
