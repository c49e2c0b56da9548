#include <gmock/gmock.h>

#include "net/child_process.h"
#include "sandbox/worker.h"

// WorkerClient starts this program as `worker --module-directory DIRECTORY`.
int main(int argument_count, char** arguments) {
  using namespace clustermap;
  if (argument_count == 4 && std::string_view(arguments[1]) == "worker") {
    return sandbox::run_worker(net::ChildProcess::kInheritedDescriptor, arguments[3], sandbox::get_embedded_module());
  }
  testing::InitGoogleMock(&argument_count, arguments);
  return RUN_ALL_TESTS();
}
