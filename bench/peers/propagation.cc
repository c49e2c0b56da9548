#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <span>

#include "etcd_connection.h"
#include "floor_store.h"
#include "net/connection.h"
#include "net/tls_record_layer.h"
#include "receiver.h"

namespace clustermap::bench {
namespace {

constexpr double kConnectTimeoutSeconds = 120;
constexpr double kDrainTimeoutSeconds = 15;
constexpr net::TlsRecordLayer::Secret kFloorSecret{};

// Zeroed memory that forked processes share.
SharedTimes allocate_shared_times(size_t count) {
  void* memory = mmap(nullptr, count * sizeof(TimeNs), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<std::atomic<TimeNs>*>(memory), count};
}

// Decrypts, applies and verifies each batch, and publishes the number of batches as the epoch.
[[noreturn]] void run_floor_agent(const Plan& plan, std::span<const FloorStore::Digest> digests, FloorStore& store,
                                  int socket) {
  net::TlsRecordLayer records(kFloorSecret, kFloorSecret);
  std::string plaintext;
  for (uint32_t index = 0;;) {
    std::array<char, 4096> buffer;
    const ssize_t size = check_result(recv(socket, buffer.data(), buffer.size(), 0), "recv");
    if (size == 0 || !records.decrypt_bytes({buffer.data(), static_cast<size_t>(size)}, plaintext)) {
      throw std::runtime_error("an agent lost its connection");
    }
    while (index < digests.size() && plaintext.size() >= plan.get_bytes(index, index + 1).size()) {
      const size_t batch_size = plan.get_bytes(index, index + 1).size();
      store.apply_commands({plaintext.data(), batch_size});
      plaintext.erase(0, batch_size);
      if (store.get_digest() != digests[index]) throw std::runtime_error("an agent computed a wrong digest");
      store.publish_epoch(++index);
    }
  }
}

// Each of `stores` is the mapping of one subscriber.
[[noreturn]] void poll_floor_stores(const std::vector<FloorStore>& stores, ReceiverTimes times) {
  std::vector<uint32_t> root_offsets(stores.size());
  std::vector<uint32_t> epochs(stores.size());
  for (uint32_t arrived_count = 0;;) {
    const TimeNs next_poll_time = get_time_ns() + kPollInterval;
    for (size_t index = 0; index < stores.size(); ++index) {
      const uint32_t offset = stores[index].get_root_offset();
      if (std::exchange(root_offsets[index], offset) != offset) epochs[index] = stores[index].get_epoch(offset);
    }
    for (const uint32_t epoch = std::ranges::min(epochs); arrived_count < epoch; ++arrived_count) {
      times.arrival_times[arrived_count] = get_time_ns();
    }
    if (times.ready_time == 0) times.ready_time = get_time_ns();
    sleep_until(next_poll_time);
  }
}

// The number of indexes below `count` that equal `part_index` modulo `part_count`.
uint32_t count_share(uint32_t count, uint32_t part_index, uint32_t part_count) {
  return (count + part_count - 1 - part_index) / part_count;
}

class PropagationRun {
 public:
  explicit PropagationRun(const Options& options)
      : options_(options), ports_(options.ports), plan_(create_plan(options)) {}
  PropagationRun(const PropagationRun&) = delete;

  ~PropagationRun() {
    // Receivers end first, because they report a closed connection as an error.
    std::ranges::reverse(process_ids_);
    for (const pid_t process_id : process_ids_) kill(process_id, SIGKILL);
    for (const pid_t process_id : process_ids_) waitpid(process_id, nullptr, 0);
  }

  std::vector<Sample> run_load() {
    if (!is_etcd()) {
      for (uint32_t index = 0; index < options_.sender_count; ++index) start_sender(index);
    }
    const uint32_t receiver_count = std::min(options_.receiver_count, options_.subscriber_count);
    if (has_agents()) {
      start_agents_and_readers(std::min(receiver_count, options_.agent_count));
    } else {
      for (uint32_t index = 0; index < receiver_count; ++index) start_receiver(index, receiver_count);
    }
    for (const ReceiverTimes& times : receivers_) wait_until_set(times.ready_time, kConnectTimeoutSeconds, "connect");

    std::deque<EtcdConnection> writers;
    while (writers.size() < options_.ports.size())
      poller_.add_handler(writers.emplace_back(connect_to_port(options_.ports.front(), 0)));
    start_time_ = announce_load(options_);
    commit_times_ = publish_batches(plan_, start_time_, poller_, writers);
    for (const ReceiverTimes& times : receivers_) {
      for (const auto& time : times.arrival_times) wait_until_set(time, kDrainTimeoutSeconds, "receive every command");
    }
    return collect_samples();
  }

 private:
  bool is_etcd() const { return !options_.ports.empty(); }
  bool has_agents() const { return options_.agent_count > 0; }

  // The driver tells servers from subscribers by `name`. `body` does not return.
  void fork_process(const char* name, const std::function<void()>& body) {
    const pid_t process_id = fork();
    if (check_result(process_id, "fork") > 0) {
      process_ids_.push_back(process_id);
      return;
    }
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    prctl(PR_SET_NAME, name);
    try {
      body();
    } catch (const std::exception& error) {
      fmt::print(stderr, "{}: {}\n", name, error.what());
    }
    _exit(1);
  }

  void start_sender(uint32_t sender_index) {
    const int listener = net::open_tcp_listener({"127.0.0.1", 0}, false);
    fcntl(listener, F_SETFL, 0);
    sockaddr_in address{};
    socklen_t address_size = sizeof address;
    check_result(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &address_size), "getsockname");
    ports_.push_back(ntohs(address.sin_port));
    fork_process("floor-sender", [&] {
      const uint32_t connection_count = has_agents() ? options_.agent_count : options_.subscriber_count;
      std::vector<int> sockets(count_share(connection_count, sender_index, options_.sender_count));
      for (int& descriptor : sockets) check_result(descriptor = accept(listener, nullptr, nullptr), "accept");
      send_batches(sockets);
      pause();
    });
    close(listener);
  }

  // A sender that has fallen behind puts all due batches into one write.
  void send_batches(const std::vector<int>& sockets) const {
    std::deque<net::TlsRecordLayer> record_layers;
    while (has_agents() && record_layers.size() < sockets.size())
      record_layers.emplace_back(kFloorSecret, kFloorSecret);
    std::string ciphertext;
    while (start_time_ == 0) sleep_until(get_time_ns() + kPollInterval);
    for (size_t first_index = 0; first_index < plan_.batches.size();) {
      sleep_until(start_time_ + plan_.batches[first_index].due_offset);
      const size_t end_index = plan_.count_due_batches(get_time_ns() - start_time_);
      const std::string_view bytes = plan_.get_bytes(std::exchange(first_index, end_index), end_index);
      for (size_t index = 0; index < sockets.size(); ++index) {
        ciphertext.clear();
        if (has_agents()) record_layers[index].encrypt_bytes(bytes, ciphertext);
        send_all(sockets[index], has_agents() ? ciphertext : bytes);
      }
    }
  }

  void add_receiver_times() {
    receivers_.push_back({allocate_shared_times(1).front(), allocate_shared_times(plan_.batches.size())});
  }

  void start_agents_and_readers(uint32_t process_count) {
    FloorStore expected_store(FloorStore::create_file(), true);
    std::vector<FloorStore::Digest> digests;
    for (size_t index = 0; index < plan_.batches.size(); ++index) {
      expected_store.apply_commands(plan_.get_bytes(index, index + 1));
      digests.push_back(expected_store.get_digest());
    }
    const SharedTimes ready_times = allocate_shared_times(options_.agent_count);
    std::vector<UniqueDescriptor> files;
    for (uint32_t index = 0; index < options_.agent_count; ++index) {
      files.push_back(FloorStore::create_file());
      fork_process("floor-agent", [&] {
        FloorStore store(files.back(), true);
        const int socket = connect_to_port(ports_[index % ports_.size()], 1);
        ready_times[index] = get_time_ns();
        run_floor_agent(plan_, digests, store, socket);
      });
    }
    for (const auto& time : ready_times) wait_until_set(time, kConnectTimeoutSeconds, "get their agents");
    for (uint32_t process_index = 0; process_index < process_count; ++process_index) {
      add_receiver_times();
      fork_process("floor-readers", [&] {
        std::vector<FloorStore> stores;
        for (uint32_t index = process_index; index < files.size(); index += process_count) {
          std::generate_n(std::back_inserter(stores), count_share(options_.subscriber_count, index, files.size()),
                          [&] { return FloorStore(files[index], false); });
        }
        poll_floor_stores(stores, receivers_.back());
      });
    }
  }

  void start_receiver(uint32_t receiver_index, uint32_t receiver_count) {
    add_receiver_times();
    const uint32_t count = count_share(options_.subscriber_count, receiver_index, receiver_count);
    const uint32_t first_index = std::exchange(assigned_count_, assigned_count_ + count);
    fork_process("receiver", [&] {
      Receiver receiver(plan_, receivers_.back(), count);
      for (uint32_t index = first_index; index < first_index + count; ++index) {
        receiver.add_subscriber(connect_to_port(ports_[index % ports_.size()], receiver_index + 1), is_etcd());
      }
      receiver.wait_until_watching();
      receiver.receive_batches();
      pause();
    });
  }

  void wait_until_set(const std::atomic<TimeNs>& time, double timeout_seconds, std::string_view goal) {
    const TimeNs deadline = get_time_ns() + sim::to_nanoseconds(timeout_seconds);
    while (time == 0) {
      siginfo_t exit_information{};
      waitid(P_ALL, 0, &exit_information, WEXITED | WNOHANG | WNOWAIT);
      if (exit_information.si_pid != 0) throw std::runtime_error("a sender or a receiver has failed");
      if (get_time_ns() > deadline) {
        throw std::runtime_error(fmt::format("the subscribers did not {} within {} s", goal, timeout_seconds));
      }
      poller_.dispatch_input(10 * kPollInterval);
    }
  }

  std::vector<Sample> collect_samples() const {
    std::vector<Sample> samples;
    for (const TimeNs offset : plan_.command_offsets) {
      const size_t batch_index = plan_.count_due_batches(offset);
      TimeNs arrival_time = 0;
      for (const ReceiverTimes& times : receivers_) {
        arrival_time = std::max<TimeNs>(arrival_time, times.arrival_times[batch_index]);
      }
      const TimeNs scheduled_time = start_time_ + offset;
      samples.push_back({offset, commit_times_[batch_index] - scheduled_time, arrival_time - scheduled_time});
    }
    return samples;
  }

  const Options& options_;
  std::vector<uint16_t> ports_;
  Plan plan_;
  std::vector<TimeNs> commit_times_;
  std::atomic<TimeNs>& start_time_ = allocate_shared_times(1).front();
  std::vector<ReceiverTimes> receivers_;
  uint32_t assigned_count_ = 0;
  std::vector<pid_t> process_ids_;
  Poller poller_;
};

}  // namespace

std::vector<Sample> measure_propagation(const Options& options) { return PropagationRun(options).run_load(); }

}  // namespace clustermap::bench
