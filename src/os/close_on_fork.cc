#include "os/close_on_fork.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "os/cancellation_blocker.h"
#include "os/fork_blocker.h"

namespace clustermap::os {
namespace {

struct Registry {
  std::mutex mutex;
  std::set<int> descriptors;
};

// It is never destroyed, because a global variable may own a descriptor.
Registry& get_registry() {
  static auto* const registry = new Registry;
  return *registry;
}

// The numbers stay in use, because their owners may still close them.
void replace_descriptors() {
  const CancellationBlocker cancellation_blocker;
  Registry& registry = get_registry();
  if (const int placeholder = open("/dev/null", O_RDONLY | O_CLOEXEC); placeholder >= 0) {
    for (const int descriptor : registry.descriptors) dup3(placeholder, descriptor, O_CLOEXEC);
    close(placeholder);
  }
  // The child may close these numbers and reuse them.
  registry.descriptors.clear();
}

}  // namespace

CloseOnFork::CloseOnFork(int descriptor) : descriptor_(descriptor) {
  static std::once_flag registration;
  std::call_once(registration, [] { pthread_atfork(nullptr, nullptr, replace_descriptors); });
  const ForkBlocker fork_blocker;
  const std::lock_guard lock(get_registry().mutex);
  get_registry().descriptors.insert(descriptor);
}

CloseOnFork::~CloseOnFork() {
  const ForkBlocker fork_blocker;
  const std::lock_guard lock(get_registry().mutex);
  get_registry().descriptors.erase(descriptor_);
}

}  // namespace clustermap::os
