#pragma once

#include <list>
#include <set>

#include "base/result.h"
#include "net/endpoint.h"
#include "net/resolver.h"

namespace clustermap::net {

// Opens TCP connections to names and IP addresses without blocking and without a thread. It tries every address of a
// name, and starts the next one when the previous has failed or has not answered for 200 ms (RFC 8305). It must outlive
// its attempts. In a child of fork(), it and its attempts may only be destroyed. Not thread-safe.
class Connector {
 public:
  // Receives a connected non-blocking socket, which it owns, or `connection_failed`. It may destroy the attempt.
  using Handler = std::function<void(Result<int> descriptor)>;

  // Destroying it cancels the attempt but not the lookup, whose result serves the next attempt.
  class Attempt {
   public:
    Attempt(Connector& connector, Endpoint endpoint, Handler handler, std::optional<SocketAddress> source);
    Attempt(const Attempt&) = delete;
    ~Attempt();

    // True until the host has an address, for the message of the caller's timeout.
    bool is_resolving() const { return tried_addresses_.empty(); }

   private:
    friend class Connector;

    void schedule_advance(Clock::time_point time);
    void advance_attempt();
    void start_socket(SocketAddress target);
    void handle_socket(std::list<UniqueDescriptor>::iterator socket);
    void close_sockets();
    void finish_attempt(Result<int> descriptor);

    Connector& connector_;
    Endpoint endpoint_;
    Handler handler_;
    std::optional<SocketAddress> source_;
    Poller::Timer timer_;
    std::vector<SocketAddress> tried_addresses_;
    std::list<UniqueDescriptor> sockets_;
    Clock::time_point next_start_time_;
    std::string last_error_;
  };

  // Throws std::system_error.
  Connector();

  // Readable while process_events() has work.
  int get_descriptor() const { return poller_.get_descriptor(); }
  // Never blocks. Every handler is called from here.
  void process_events() { poller_.process_events(); }

  // Calls `handler` once. The attempt has no timeout of its own. With a `source`, only its family is tried.
  std::unique_ptr<Attempt> connect_to(const Endpoint& endpoint, Handler handler,
                                      std::optional<SocketAddress> source = std::nullopt);

 private:
  Poller poller_;
  Resolver resolver_;
  std::set<Attempt*> attempts_;  // Those that have not finished.
  // Rotates the addresses of each name, so that one which accepts TCP but not TLS does not win every attempt.
  std::map<std::string, size_t> attempt_counts_;
};

}  // namespace clustermap::net
