#include "clustermap-sim/process_pool.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <ranges>
#include <thread>

#include "clustermap-sim/fleet.h"
#include "net/connection.h"
#include "net/connector.h"

namespace clustermap::sim {
namespace {

constexpr int kClockSampleCount = 20;
constexpr int kMaxConcurrentClockMeasurements = 8;
// A process with many more cannot read a frame for each at the rate at which relays serve a small fleet.
constexpr size_t kMinSubscribersPerProcess = 128;

net::Endpoint parse_address(const std::string& text) {
  const Result<net::Endpoint> endpoint = net::parse_endpoint(text);
  if (!endpoint) throw std::invalid_argument(endpoint.error().message);
  return *endpoint;
}

size_t choose_process_count(const Options& options) {
  if (options.process_count > 0) return options.process_count;
  const size_t subscriber_count = options.daemon_count + options.client_count + options.stalled_count;
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  // A direct subscriber holds two descriptors while it probes another relay, and an attached one always three.
  const size_t descriptor_count = subscriber_count * (options.uses_agents ? 14 : 9) / 4;
  const size_t min_count = 1 + descriptor_count / file_limit.rlim_cur;
  return std::max(min_count, std::min<size_t>(subscriber_count / kMinSubscribersPerProcess,
                                              std::thread::hardware_concurrency() / 2));
}

std::vector<std::string> make_process_arguments(const Options& options, const ScratchDirectory& directory) {
  return {"--config", options.config_file, "--subscriber-process", directory.get_path()};
}

void send_request(const ControlChannel& channel, ControlOperation operation, const nlohmann::json& argument) {
  channel.send_message({{"operation", operation}, {"argument", argument}});
}

// Retries, because the coordinator may start later.
int connect_to_coordinator(const net::Endpoint& endpoint, TimeNs deadline) {
  net::Connector connector;
  while (true) {
    std::optional<Result<int>> descriptor;
    const auto attempt = connector.connect_to(endpoint, [&](Result<int> result) { descriptor = std::move(result); });
    for (pollfd request{connector.get_descriptor(), POLLIN, 0}; !descriptor; connector.process_events())
      poll(&request, 1, -1);
    if (*descriptor) {
      fcntl(**descriptor, F_SETFL, 0);
      return **descriptor;
    }
    if (get_time_ns() >= deadline) {
      throw std::runtime_error("cannot join " + net::format_endpoint(endpoint) + ": " + descriptor->error().message);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

}  // namespace

ProcessPool::ProcessPool(const Options& options)
    : is_remote_(!options.listen_address.empty()), timeout_(to_nanoseconds(options.timeout_seconds)) {
  if (options.is_load_only) return;
  if (is_remote_) {
    accept_processes(options);
  } else {
    spawn_processes(options);
  }
}

void ProcessPool::spawn_processes(const Options& options) {
  for (const size_t count = choose_process_count(options); processes_.size() < count;) {
    int descriptors[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors) != 0) {
      throw std::system_error(errno, std::system_category(), "socketpair");
    }
    processes_.emplace_back(descriptors[0]);
    children_.emplace_back(loop_, make_process_arguments(options, scratch_directory_), descriptors[1], [](int) {});
    close(descriptors[1]);
  }
}

void ProcessPool::accept_processes(const Options& options) {
  pollfd listener{net::open_tcp_listener(parse_address(options.listen_address), false), POLLIN, 0};
  fmt::print("Waiting for {} processes at {}\n", options.process_count, options.listen_address);
  while (processes_.size() < options.process_count && poll(&listener, 1, static_cast<int>(timeout_ / 1'000'000)) > 0) {
    const int descriptor = accept4(listener.fd, nullptr, nullptr, SOCK_CLOEXEC);
    if (descriptor >= 0) processes_.emplace_back(descriptor);
  }
  close(listener.fd);
  if (processes_.size() < options.process_count) {
    throw std::runtime_error(fmt::format("only {} of {} processes joined", processes_.size(), options.process_count));
  }
}

RelayAddresses ProcessPool::create_relays(const std::set<uint32_t>& racks, const Options& options) {
  std::map<std::string, std::vector<const Process*>> processes_by_machine;
  const std::vector<nlohmann::json> machine_ids = call_processes(ControlOperation::kGetMachineId);
  for (size_t index = 0; const Process& process : processes_)
    processes_by_machine[machine_ids[index++]].push_back(&process);
  std::ranges::copy(std::views::values(processes_by_machine), std::back_inserter(machines_));

  std::vector<std::vector<std::string>> names(machines_.size());
  for (const uint32_t rack_index : racks) {
    for (uint32_t relay_index = 0; relay_index < kRelaysPerRack; ++relay_index) {
      const size_t machine_index =
          (rack_index + (options.has_relays_beside_agents ? 0 : 1 + relay_index)) % machines_.size();
      names[machine_index].push_back(make_rack_relay_name(rack_index, relay_index));
    }
  }
  for (size_t index = 0; index < options.standalone_relay_count; ++index) {
    // The first machines hold the racks of the daemons.
    names[machines_.size() - 1 - index % machines_.size()].push_back(make_standalone_relay_name(index));
  }
  for (size_t index = 0; index < machines_.size(); ++index) {
    send_request(machines_[index].front()->channel, ControlOperation::kCreateRelays, names[index]);
  }
  std::map<std::string, std::string> addresses_by_name;
  for (size_t index = 0; index < machines_.size(); ++index) {
    const nlohmann::json answer = receive_answer(*machines_[index].front());
    for (size_t count = 0; const std::string& name : names[index]) addresses_by_name[name] = answer.at(count++);
  }
  RelayAddresses addresses;
  for (size_t index = 0; index < options.standalone_relay_count; ++index) {
    addresses.standalone.push_back(addresses_by_name[make_standalone_relay_name(index)]);
  }
  for (const uint32_t rack_index : racks) {
    for (uint32_t relay_index = 0; relay_index < kRelaysPerRack; ++relay_index) {
      addresses.racks[rack_index].push_back(addresses_by_name[make_rack_relay_name(rack_index, relay_index)]);
    }
  }
  return addresses;
}

void ProcessPool::start_daemons(Assignment assignment) {
  const auto assign_processes = [&](const std::vector<const Process*>& processes) {
    assignment.process_count = processes.size();
    for (assignment.process_index = 0; const Process* process : processes) {
      send_request(process->channel, ControlOperation::kStartDaemons, assignment);
      receive_answer(*process);
      ++assignment.process_index;
    }
  };
  assignment.machine_count = machines_.size();
  for (; assignment.machine_index < machines_.size(); ++assignment.machine_index)
    assign_processes(machines_[assignment.machine_index]);
  if (machines_.empty()) {
    std::vector<const Process*> processes;
    for (const Process& process : processes_) processes.push_back(&process);
    assign_processes(processes);
  }
  const std::vector<nlohmann::json> daemon_ids = call_processes(ControlOperation::kListDaemons);
  for (size_t index = 0; Process & process : processes_) daemon_ids[index++].get_to(process.daemon_ids);
}

void ProcessPool::call_daemon_processes(
    ControlOperation operation, const std::function<nlohmann::json(const std::vector<DaemonId>&)>& make_argument) {
  for (const Process& process : processes_) {
    if (!process.daemon_ids.empty()) send_request(process.channel, operation, make_argument(process.daemon_ids));
  }
  for (const Process& process : processes_) {
    if (!process.daemon_ids.empty()) receive_answer(process);
  }
}

uint64_t ProcessPool::sum_answers(ControlOperation operation, const nlohmann::json& argument) {
  uint64_t sum = 0;
  for (const uint64_t count : call_processes(operation, argument)) sum += count;
  return sum;
}

std::vector<nlohmann::json> ProcessPool::call_processes(ControlOperation operation, const nlohmann::json& argument) {
  for (const Process& process : processes_) send_request(process.channel, operation, argument);
  std::vector<nlohmann::json> answers;
  answers.reserve(processes_.size());
  for (const Process& process : processes_) answers.push_back(receive_answer(process));
  return answers;
}

nlohmann::json ProcessPool::receive_answer(const Process& process) const {
  if (!process.channel.wait_until_readable(timeout_))
    throw std::runtime_error("a subscriber process did not answer within --timeout");
  return process.channel.receive_message();
}

FleetProgress ProcessPool::get_progress() {
  FleetProgress total;
  for (const nlohmann::json& answer : call_processes(ControlOperation::kGetProgress)) {
    const auto part = answer.get<FleetProgress>();
    total.subscriber_count += part.subscriber_count;
    total.current_count += part.current_count;
    total.up_count += part.up_count;
    total.denied_count += part.denied_count;
    total.min_epoch = std::min(total.min_epoch, part.min_epoch);
    if (!part.last_error.empty()) total.last_error = part.last_error;
  }
  return total;
}

void ProcessPool::begin_measurement() {
  measure_clock_offsets(&Process::initial_offset);
  call_processes(ControlOperation::kBeginMeasurement);
}

Measurements ProcessPool::collect_measurements() {
  measure_clock_offsets(&Process::final_offset);
  Measurements total;
  for (const Process& process : processes_) {
    const ClockOffset initial_offset = process.initial_offset;
    const ClockOffset final_offset = process.final_offset;
    const TimeNs drift = final_offset.value - initial_offset.value;
    clock_error_ = std::max(clock_error_, std::max(initial_offset.error, final_offset.error) + std::abs(drift) / 2);
    send_request(process.channel, ControlOperation::kGetMeasurements, nullptr);
    const Measurements part = receive_answer(process);
    const TimeNs offset = initial_offset.value + drift / 2;
    merge_measurements(total, part, offset);
    if (is_remote_) merge_arrivals(machine_arrivals_[part.host_name], part.arrivals, offset);
  }
  return total;
}

void ProcessPool::measure_clock_offsets(ClockOffset Process::* offset) {
  if (!is_remote_) return;
  std::vector<std::future<void>> measurements;
  for (Process& process : processes_) {
    if (std::ssize(measurements) >= kMaxConcurrentClockMeasurements)
      measurements.end()[-kMaxConcurrentClockMeasurements].wait();
    measurements.push_back(std::async(std::launch::async, [&] { process.*offset = measure_clock_offset(process); }));
  }
  for (std::future<void>& measurement : measurements) measurement.get();
}

// Uses the sample with the shortest round trip.
ProcessPool::ClockOffset ProcessPool::measure_clock_offset(const Process& process) const {
  ClockOffset best{.error = INT64_MAX};
  for (int index = 0; index < kClockSampleCount; ++index) {
    const TimeNs send_time = get_time_ns();
    send_request(process.channel, ControlOperation::kGetTime, nullptr);
    const TimeNs process_time = receive_answer(process);
    const TimeNs half_round_trip = (get_time_ns() - send_time) / 2;
    if (half_round_trip < best.error) best = {process_time - (send_time + half_round_trip), half_round_trip};
  }
  return best;
}

void join_coordinator(const Options& options, const std::string& coordinator_address) {
  const net::Endpoint endpoint = parse_address(coordinator_address);
  const TimeNs deadline = get_time_ns() + to_nanoseconds(options.timeout_seconds);
  const ScratchDirectory scratch_directory;
  net::EventLoop loop;
  std::list<net::ChildProcess> processes;
  size_t running_count = options.process_count;
  std::vector<std::string> arguments = make_process_arguments(options, scratch_directory);
  arguments.emplace_back("--joined");
  while (processes.size() < options.process_count) {
    const int descriptor = connect_to_coordinator(endpoint, deadline);
    processes.emplace_back(loop, arguments, descriptor, [&](int wait_status) {
      if (wait_status != 0)
        throw std::runtime_error(fmt::format("a subscriber process ended with wait status {}", wait_status));
      if (--running_count == 0) loop.stop();
    });
    close(descriptor);
  }
  loop.run();
}

}  // namespace clustermap::sim
