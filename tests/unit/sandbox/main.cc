#include <gmock/gmock.h>

#include "net/child_process.h"
#include "sandbox/worker.h"

namespace clustermap {
namespace {

// Fails on the values "crash" and "loop", on a map in which `t/b` or `t/indexed` has the value of `t/a`, and when
// `t/indexed` loses the value "irreplaceable". It also fails if the records that it gets differ from those that the
// writes lead to, and on the value "after_group" unless it has had several commands in one call.
class TestWriteCheck final : public sandbox::WriteCheck {
 public:
  void check_records(sandbox::CommandWrites commands) override {
    has_seen_group_ |= commands.size() > 1;
    for (const Writes* writes : commands) {
      for (const pb::Write& write : *writes) {
        if (write.value() == "crash" || (write.value() == "after_group" && !has_seen_group_)) __builtin_trap();
        for (volatile bool loops = write.value() == "loop"; loops;) continue;
      }
    }
  }

  void index_map(const RecordReader& records) override { indexed_value_ = records.find_record("t/a"); }

  void check_change(const Writes&, const RecordReader& previous, const RecordReader& records) override {
    if (previous.find_record("t/a") != indexed_value_) __builtin_trap();
    if (previous.find_record("t/indexed") == "irreplaceable" && records.find_record("t/indexed") != "irreplaceable")
      __builtin_trap();
    indexed_value_ = records.find_record("t/a");
    for (const char* key : {"t/b", "t/indexed"}) {
      if (indexed_value_ && indexed_value_ == records.find_record(key)) __builtin_trap();
    }
  }

  void check_baseline(const Writes&, const RecordReader&, const RecordReader&) override {}

 private:
  std::optional<std::string> indexed_value_;
  bool has_seen_group_ = false;
};

}  // namespace
}  // namespace clustermap

// WorkerClient starts this program as `worker --module-directory DIRECTORY`.
int main(int argument_count, char** arguments) {
  using namespace clustermap;
  if (argument_count == 4 && std::string_view(arguments[1]) == "worker") {
    TestWriteCheck check;
    return sandbox::run_worker(net::ChildProcess::kInheritedDescriptor, arguments[3], sandbox::get_embedded_module(),
                               &check);
  }
  testing::InitGoogleMock(&argument_count, arguments);
  return RUN_ALL_TESTS();
}
