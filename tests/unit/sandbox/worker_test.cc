// Runs real worker processes, with guests/probe.cc as the embedded module.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>

#include "os/files.h"
#include "sandbox/confinement.h"
#include "unit/sandbox/invocations.h"
#include "worker_client/worker_client.h"

namespace clustermap::sandbox {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

fs::path get_process_directory(pid_t process_id) { return "/proc/" + std::to_string(process_id); }

pid_t find_newest_child(pid_t parent_id) {
  std::istringstream children(
      os::read_file(get_process_directory(parent_id) / "task" / std::to_string(parent_id) / "children"));
  std::optional<pid_t> newest_id;
  for (pid_t child_id = 0; children >> child_id;) newest_id = child_id;
  return newest_id.value();
}

pid_t find_zygote() { return find_newest_child(getpid()); }
pid_t find_executor() { return find_newest_child(find_zygote()); }

// The permissions and the inode of each accessible store mapping of the executor.
std::vector<std::pair<std::string, ino_t>> list_store_mappings() {
  std::istringstream lines(os::read_file(get_process_directory(find_executor()) / "maps"));
  std::vector<std::pair<std::string, ino_t>> mappings;
  for (std::string line; std::getline(lines, line);) {
    if (line.find("memfd:clustermap ") == std::string::npos) continue;
    if (line.find(" ---s ") != std::string::npos) continue;
    auto& [permissions, inode] = mappings.emplace_back();
    std::string ignored_field;
    std::istringstream(line) >> ignored_field >> permissions >> ignored_field >> ignored_field >> inode;
  }
  return mappings;
}

class WorkerTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(directory); }

  void record_event(std::string event) {
    events.push_back(std::move(event));
    if (events.size() == expected_event_count) loop.stop();
  }

  std::vector<std::string> wait_for_events(size_t count) {
    expected_event_count = count;
    net::Timer timeout(loop);
    timeout.start_once(120s, [this] { loop.stop(); });
    loop.run();
    return std::exchange(events, {});
  }

  void send_query(const std::string& script) { worker.invoke(make_invocation(pb::Invocation::QUERY, script)); }

  std::string run_query(const std::string& script) {
    send_query(script);
    return wait_for_events(1).at(0);
  }

  void install_record(CommandIndex command_index, const std::string& key, const std::string& value) {
    records.put_record(key, value);
    worker.refresh_records(command_index);
  }

  fs::path directory = fs::path(testing::TempDir()) / ("worker-test-" + std::to_string(getpid()));
  net::EventLoop loop;
  RecordSet records = make_module_records(get_embedded_module().wasm);
  std::vector<std::string> events;
  size_t expected_event_count = 0;
  WorkerClient worker{
      loop,
      directory,
      {.get_records = [this] { return records; },
       .on_result = [this](const auto& result) { record_event(result.response() + result.error().fault().kind()); },
       .on_loss =
           [this](auto loss) { record_event(loss == WorkerClient::Loss::kFaulted ? "faulted" : "interrupted"); }}};
};

TEST_F(WorkerTest, RequestsTakeEffectInCallOrder) {
  install_record(1, "t/a", "first");
  worker.invoke(make_invocation(pb::Invocation::APPLY, "put t/a speculative", 2));
  send_query("get t/a");
  install_record(2, "t/a", "second");
  send_query("get t/a");
  send_query("store 0x7000000");
  EXPECT_THAT(wait_for_events(4), ElementsAre("", "speculative;", "second;", "out_of_bounds"));
  EXPECT_EQ(worker.get_restart_count(), 0);
}

TEST_F(WorkerTest, CrashFollowsTheEarlierResultsAndNeedsNoNewZygote) {
  ASSERT_EQ(run_query("count"), "1;");
  const pid_t zygote_id = find_zygote();
  for (int index = 1; index <= 20; ++index) {
    const std::string value = std::to_string(index);
    send_query("count");
    install_record(index, "t/a", value);
    worker.invoke(make_invocation(pb::Invocation::APPLY, "put t/a speculative", index + 1));
    send_query("crash_worker");
    for (int count = 0; count < 100; ++count) send_query("get " + std::string(10'000, 'k'));
    ASSERT_THAT(wait_for_events(3), ElementsAre("1;", "", "faulted"));
    ASSERT_EQ(run_query("get t/a"), value + ";");
  }
  EXPECT_EQ(worker.get_restart_count(), 20);
  EXPECT_EQ(find_zygote(), zygote_id);
}

TEST_F(WorkerTest, SignalFromAnotherProcessIsNeverAFault) {
  for (const int signal_number : {SIGKILL, SIGSEGV, SIGSYS, SIGABRT, SIGSTOP}) {
    ASSERT_EQ(run_query("count"), "1;");
    for (int count = 0; count < 20; ++count) send_query("add_fuel 2000000000\nloop 1900000000");
    net::Timer timer(loop);
    timer.start_once(20ms, [&] { kill(find_executor(), signal_number); });
    ASSERT_THAT(wait_for_events(1), ElementsAre("interrupted")) << "signal " << signal_number;
  }
}

TEST_F(WorkerTest, ReplacesAKilledZygoteWithCurrentRecords) {
  ASSERT_EQ(run_query("count"), "1;");
  const pid_t zygote_id = find_zygote();
  kill(zygote_id, SIGKILL);
  install_record(1, "t/a", "value");
  // The client may notice the executor's exit first. It reaps the zygote when it replaces it.
  while (fs::exists(get_process_directory(zygote_id))) run_query("count");
  EXPECT_EQ(run_query("get t/a"), "value;");
}

TEST_F(WorkerTest, ReplacesAStoppedZygoteWhenItIsNeeded) {
  ASSERT_EQ(run_query("count"), "1;");
  kill(find_zygote(), SIGSTOP);
  EXPECT_EQ(run_query("crash_worker"), "faulted");
  EXPECT_EQ(run_query("count"), "interrupted");
  EXPECT_EQ(run_query("count"), "1;");
}

TEST_F(WorkerTest, StarvedExecutorFinishes) {
  ASSERT_EQ(run_query("count"), "1;");
  // For twice the stall timeout, the executor runs for 50 ms per second.
  const pid_t executor_id = find_executor();
  int remaining_pause_count = 8;
  net::Timer resume_timer(loop);
  net::Timer pause_timer(loop);
  kill(executor_id, SIGSTOP);
  resume_timer.start_periodic(500ms, [&] {
    kill(executor_id, SIGCONT);
    if (--remaining_pause_count > 0) pause_timer.start_once(25ms, [&] { kill(executor_id, SIGSTOP); });
  });
  EXPECT_EQ(run_query("add_fuel 2000000000\nloop 1000000000\ncount"), "1;");
}

TEST_F(WorkerTest, DiscardedInvocationsGetNoResultAndCauseNoFault) {
  worker.invoke(make_invocation(pb::Invocation::APPLY, "put t/a speculative"));
  worker.discard_speculative_writes();
  EXPECT_EQ(run_query("get t/a"), "absent;");

  send_query("crash_worker");
  worker.discard_speculative_writes();
  EXPECT_EQ(run_query("count"), "interrupted");

  for (int count = 0; count < 100; ++count) send_query("add_fuel 2000000000\nloop 1900000000");
  worker.discard_speculative_writes();
  EXPECT_EQ(run_query("count"), "interrupted");
  EXPECT_EQ(run_query("count"), "1;");
}

TEST_F(WorkerTest, CrashNamesItsStage) {
  EXPECT_EQ(run_query("enter_stage 1\ncrash_worker"), "faulted");
  EXPECT_EQ(worker.get_fault_stage(), "dry_run");
}

TEST_F(WorkerTest, RestartedExecutorHoldsOnlyTheInstalledWrites) {
  ASSERT_EQ(run_query("count"), "1;");
  const pid_t zygote_id = find_zygote();
  install_record(1, "t/a", "installed");
  worker.invoke(make_invocation(pb::Invocation::APPLY, "put t/a speculative", 2));
  worker.restart_executor();
  EXPECT_EQ(run_query("get t/a"), "installed;");
  EXPECT_EQ(find_zygote(), zygote_id);
}

TEST_F(WorkerTest, KeepsSpeculativeWritesAcrossGenerationsAndReleasesOldOnes) {
  ASSERT_EQ(run_query("count"), "1;");
  const auto first_mappings = list_store_mappings();
  worker.invoke(make_invocation(pb::Invocation::APPLY, "put t/b speculative", 1001));
  std::vector<std::string> expected = {""};
  // The executor is several generations behind, because nothing is sent before the loop runs.
  for (int index = 1; index <= 100; ++index) {
    records.put_record("t/large", std::string(500'000, 'x'));
    install_record(index, "t/a", std::to_string(index));
    send_query("get t/a\nget t/b");
    expected.push_back(std::to_string(index) + ";speculative;");
  }
  EXPECT_EQ(wait_for_events(expected.size()), expected);
  EXPECT_EQ(worker.get_restart_count(), 0);

  // The header, `topology` and `system`.
  const auto mappings = list_store_mappings();
  EXPECT_THAT(mappings, ElementsAre(Key("r--s"), Key("r--s"), Key("r--s")));
  EXPECT_THAT(mappings, testing::Not(testing::IsSupersetOf(first_mappings))) << "the generation did not change";

  install_record(1001, "t/b", "installed");
  EXPECT_EQ(run_query("get t/a\nget t/b"), "100;installed;");
}

TEST_F(WorkerTest, ReloadReplacesTheRecords) {
  send_query("count");
  records.put_record("t/a", "reloaded");
  worker.reload_records();
  EXPECT_EQ(run_query("get t/a"), "reloaded;");
  EXPECT_EQ(worker.get_restart_count(), 0);
}

TEST_F(WorkerTest, ExecutorIsConfinedAndHoldsOneSocket) {
  ASSERT_EQ(run_query("count"), "1;");
  for (const pid_t process_id : {find_zygote(), find_executor()}) {
    EXPECT_THAT(os::read_file(get_process_directory(process_id) / "status"), HasSubstr("Seccomp:\t2"));
  }
  EXPECT_EQ(std::distance(fs::directory_iterator(get_process_directory(find_executor()) / "fd"), {}), 4);
}

TEST_F(WorkerTest, LoadsAKeptModuleAndInterpretsOnceItIsCorrupt) {
  const std::string wasm = os::read_file(WASM_DIRECTORY "/trapping/module.wasm");
  update_module_directory(directory, {wasm, os::read_file(WASM_DIRECTORY "/trapping/module.so")}, std::nullopt);
  records = make_module_records(wasm);
  const auto read_worker_log = [&] {
    testing::internal::CaptureStdout();
    worker.reload_records();
    const std::string event = run_query("count");
    return event + ": " + testing::internal::GetCapturedStdout();
  };
  EXPECT_EQ(read_worker_log(), "exception: ");

  const fs::path path = directory / (compute_module_hash(wasm) + ".module");
  std::string contents = os::read_file(path);
  contents[contents.size() - 100] ^= 1;
  os::write_file(path, contents);
  EXPECT_THAT(read_worker_log(), testing::AllOf(testing::StartsWith("exception: "), HasSubstr("kept_module_corrupt"),
                                                HasSubstr("module_interpreted")));
}

TEST_F(WorkerTest, KeepsTheActiveModuleThroughManyUnfinalizedUpgrades) {
  const std::string active_hash = compute_module_hash("0");
  for (int version = 0; version < 10; ++version) {
    update_module_directory(directory, {std::to_string(version), "code"}, active_hash);
  }
  EXPECT_TRUE(read_kept_module(directory, active_hash));
  EXPECT_TRUE(read_kept_module(directory, compute_module_hash("9")));
  EXPECT_EQ(std::distance(fs::directory_iterator(directory), {}), 4);
}

TEST(ConfinementDeathTest, ForbidsFilesSocketsProcessesAndNewCode) {
  const std::function<bool()> forbidden_calls[] = {
      [] { return open("/dev/null", O_RDONLY) >= 0; },
      [] { return socket(AF_INET, SOCK_STREAM, 0) >= 0; },
      [] { return fork() >= 0; },
      [] { return execl("/bin/true", "true", nullptr) >= 0; },
      [] { return kill(getpid(), 0) >= 0; },
      [] { return mmap(nullptr, 1, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED; },
  };
  for (const auto& try_call : forbidden_calls) {
    EXPECT_EXIT((confine_zygote(), confine_executor(), _exit(try_call() ? 0 : errno)), testing::ExitedWithCode(EPERM),
                "");
  }
}

}  // namespace
}  // namespace clustermap::sandbox
