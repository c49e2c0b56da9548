#include "clustermap-sim/load_generator.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <random>
#include <thread>

#include "clustermap-sim/api_client.h"

namespace clustermap::sim {
namespace {

namespace asio = boost::asio;

constexpr size_t kSetupWriterCount = 4;

}  // namespace

struct LoadGenerator::State {
  State(const ClusterAccess& access, TimeNs resolution_timeout, StatusCounters& status_counters)
      : client(io_context, access, resolution_timeout), counters(status_counters) {}

  void spawn_task(asio::awaitable<void> task) {
    asio::co_spawn(io_context, std::move(task), [](const std::exception_ptr& error) {
      if (error) std::rethrow_exception(error);
    });
  }

  Commands run_tasks() {
    io_context.restart();
    io_context.run();
    return std::exchange(answered_commands, {});
  }

  asio::awaitable<void> send_command(Command command) {
    command.request_id = fmt::format("sim-{:x}-{}", request_id_prefix, ++sent_count);
    command.outcome = co_await client.submit_command(command);
    command.answer_time = get_time_ns();
    ++counters[static_cast<size_t>(command.outcome.status)];
    answered_commands.push_back(std::move(command));
  }

  asio::awaitable<void> run_schedule(const CommandSource& source, size_t max_outstanding_count) {
    asio::steady_timer timer(io_context);
    for (size_t spawned_count = 0; std::optional<Command> command = source(); ++spawned_count) {
      timer.expires_at(net::Clock::time_point(std::chrono::nanoseconds(command->scheduled_time)));
      co_await timer.async_wait(asio::use_awaitable);
      while (spawned_count - answered_commands.size() >= max_outstanding_count) {
        timer.expires_after(std::chrono::milliseconds(1));
        co_await timer.async_wait(asio::use_awaitable);
      }
      spawn_task(send_command(std::move(*command)));
    }
  }

  asio::awaitable<void> run_writer(const CommandSource& source) {
    while (std::optional<Command> command = source()) {
      command->scheduled_time = get_time_ns();
      co_await send_command(std::move(*command));
    }
  }

  asio::io_context io_context{1};
  ApiClient client;
  StatusCounters& counters;
  // Independent of the seed, because the cluster remembers the request ids of earlier runs.
  uint64_t request_id_prefix = uint64_t{std::random_device()()} << 32 | std::random_device()();
  uint64_t sent_count = 0;
  Commands answered_commands;
};

LoadGenerator::LoadGenerator(const ClusterAccess& access, TimeNs resolution_timeout, size_t connection_count,
                             StatusCounters& counters)
    : state_(std::make_unique<State>(access, resolution_timeout, counters)) {
  for (size_t index = 0; index < connection_count; ++index) state_->spawn_task(state_->client.open_idle_connection());
  state_->run_tasks();
}

LoadGenerator::~LoadGenerator() = default;

Commands LoadGenerator::run_open_loop(const CommandSource& source, size_t max_outstanding_count) {
  state_->spawn_task(state_->run_schedule(source, max_outstanding_count));
  return state_->run_tasks();
}

Commands LoadGenerator::run_closed_loop(const CommandSource& source, size_t writer_count) {
  for (size_t index = 0; index < writer_count; ++index) state_->spawn_task(state_->run_writer(source));
  return state_->run_tasks();
}

Commands LoadGenerator::run_with_retries(std::vector<Command> commands, size_t writer_count, TimeNs deadline) {
  const CommandSource take_command = [&]() -> std::optional<Command> {
    if (commands.empty()) return std::nullopt;
    Command command = std::move(commands.back());
    commands.pop_back();
    return command;
  };
  Commands final_commands;
  while (true) {
    std::string retry_cause;
    for (Command& command : run_closed_loop(take_command, writer_count)) {
      if (command.outcome.is_unavailable && get_time_ns() < deadline) {
        retry_cause = command.outcome.error_message;
        commands.push_back(std::move(command));
      } else {
        final_commands.push_back(std::move(command));
      }
    }
    if (commands.empty()) return final_commands;
    fmt::print(stderr, "Waiting for the cluster: {}\n", retry_cause);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

Commands submit_commands(const ClusterAccess& access, std::vector<std::string> bodies, TimeNs timeout) {
  StatusCounters counters{};
  std::vector<Command> commands;
  commands.reserve(bodies.size());
  for (std::string& body : bodies) commands.push_back({std::move(body)});
  return LoadGenerator(access, timeout, 0, counters)
      .run_with_retries(std::move(commands), kSetupWriterCount, get_time_ns() + timeout);
}

EpochNumber apply_commands(const ClusterAccess& access, std::vector<std::string> bodies, TimeNs timeout) {
  EpochNumber epoch = 0;
  for (const Command& command : submit_commands(access, std::move(bodies), timeout)) {
    if (!command.is_applied()) throw std::runtime_error("a setup command failed: " + describe_command(command));
    epoch = std::max(epoch, command.outcome.epoch);
  }
  return epoch;
}

}  // namespace clustermap::sim
