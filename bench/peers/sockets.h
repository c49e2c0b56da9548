#pragma once

#include <sys/epoll.h>

#include <functional>
#include <string_view>
#include <vector>

#include "clustermap-sim/options.h"

// Blocking sockets. Every failure throws std::runtime_error.
namespace clustermap::bench {

using sim::get_time_ns;
using sim::TimeNs;

// Returns `result` unless it is negative.
ssize_t check_result(ssize_t result, const char* call);
// Each `source_index` has a source address, and so a port range, of its own.
int connect_to_port(uint16_t port, uint32_t source_index);
int connect_to_address(const std::string& address);
void send_all(int descriptor, std::string_view bytes);
void sleep_until(TimeNs time);

class InputHandler {
 public:
  explicit InputHandler(int descriptor) : descriptor_(descriptor) {}
  InputHandler(const InputHandler&) = delete;
  virtual ~InputHandler();

  int get_descriptor() const { return descriptor_; }
  virtual void handle_input(std::string_view bytes) = 0;

 private:
  int descriptor_;
};

class PlainConnection final : public InputHandler {
 public:
  PlainConnection(int descriptor, std::function<void(std::string_view)> on_input)
      : InputHandler(descriptor), on_input_(std::move(on_input)) {}
  void handle_input(std::string_view bytes) override { on_input_(bytes); }

 private:
  std::function<void(std::string_view)> on_input_;
};

class Poller {
 public:
  Poller();
  Poller(const Poller&) = delete;
  ~Poller();

  void add_handler(InputHandler& handler);
  // Reads once from each ready socket.
  void dispatch_input(TimeNs timeout);

 private:
  int descriptor_;
  std::vector<epoll_event> events_{1};
};

}  // namespace clustermap::bench
