#include <fcntl.h>
#include <sys/socket.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "net/connection.h"
#include "receiver.h"

namespace clustermap::bench {
namespace {

void print_line(const nlohmann::json& value) { std::cout << value << '\n' << std::flush; }

void wait_for_input_line() {
  std::string line;
  std::getline(std::cin, line);
}

// Prints the line that says that downstreams may connect, and waits for all of them.
std::vector<int> accept_downstreams(const Options& options) {
  const UniqueDescriptor listener(net::open_tcp_listener({"::", options.listen_port}, false));
  fcntl(listener.get(), F_SETFL, 0);
  print_line("listening");
  std::vector<int> sockets(options.subscriber_count);
  for (int& descriptor : sockets) check_result(descriptor = accept(listener.get(), nullptr, nullptr), "accept");
  return sockets;
}

void print_commands(const Plan& plan, TimeNs start_time, const std::vector<TimeNs>& commit_times) {
  nlohmann::json commands;
  for (const TimeNs offset : plan.command_offsets) {
    const size_t batch_index = plan.count_due_batches(offset);
    commands.push_back({start_time + offset, commit_times[batch_index], batch_index});
  }
  print_line(commands);
}

void publish_to_etcd(const Options& options) {
  const Plan plan = create_plan(options);
  Poller poller;
  std::deque<EtcdConnection> writers;
  for (const std::string& address : options.upstreams)
    poller.add_handler(writers.emplace_back(connect_to_address(address)));
  print_line("connected");
  wait_for_input_line();
  const TimeNs start_time = get_time_ns();
  print_commands(plan, start_time, publish_batches(plan, start_time, poller, writers));
}

void publish_to_sockets(const Options& options) {
  const Plan plan = create_plan(options);
  const std::vector<int> sockets = accept_downstreams(options);
  wait_for_input_line();
  const TimeNs start_time = get_time_ns();
  std::vector<TimeNs> send_times;
  for (size_t index = 0; index < plan.batches.size(); ++index) {
    sleep_until(send_times.emplace_back(start_time + plan.batches[index].due_offset));
    for (const int descriptor : sockets) send_all(descriptor, plan.get_bytes(index, index + 1));
  }
  print_commands(plan, start_time, send_times);
}

// A forwarder that has fallen behind puts all that it has received into one write.
[[noreturn]] void forward_bytes(const Options& options) {
  std::vector<int> sockets;
  PlainConnection upstream(connect_to_address(options.upstreams.at(0)), [&](std::string_view bytes) {
    for (const int descriptor : sockets) send_all(descriptor, bytes);
  });
  sockets = accept_downstreams(options);
  Poller poller;
  poller.add_handler(upstream);
  while (true) poller.dispatch_input(sim::to_nanoseconds(1));
}

void receive_plan(const Options& options) {
  const Plan plan = create_plan(options);
  std::atomic<TimeNs> ready_time;
  std::vector<std::atomic<TimeNs>> arrival_times(plan.batches.size());
  Receiver receiver(plan, {ready_time, arrival_times}, options.subscriber_count);
  for (uint32_t index = 0; index < options.subscriber_count; ++index) {
    receiver.add_subscriber(connect_to_address(options.upstreams.at(index % options.upstreams.size())),
                            options.is_etcd);
  }
  receiver.wait_until_watching();
  print_line("connected");
  receiver.receive_batches();
  print_line(std::vector<TimeNs>(arrival_times.begin(), arrival_times.end()));
  wait_for_input_line();
}

}  // namespace

void run_machine_role(const std::string& role, const Options& options) {
  if (role == "forward") forward_bytes(options);
  if (role == "receive") {
    receive_plan(options);
  } else {
    (options.is_etcd ? publish_to_etcd : publish_to_sockets)(options);
    wait_for_input_line();
  }
}

}  // namespace clustermap::bench
