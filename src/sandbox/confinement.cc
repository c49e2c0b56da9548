#include "sandbox/confinement.h"

#include <fcntl.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <span>

#include "os/system_call.h"

namespace clustermap::sandbox {
namespace {

constexpr rlim_t kMaxDescriptorCount = 256;

constexpr int kExecutorCalls[] = {SCMP_SYS(read),
                                  SCMP_SYS(write),
                                  SCMP_SYS(close),
                                  SCMP_SYS(brk),
                                  SCMP_SYS(munmap),
                                  SCMP_SYS(mremap),
                                  SCMP_SYS(madvise),
                                  SCMP_SYS(futex),
                                  SCMP_SYS(rt_sigaction),
                                  SCMP_SYS(rt_sigprocmask),
                                  SCMP_SYS(rt_sigreturn),
                                  SCMP_SYS(sigaltstack),
                                  SCMP_SYS(getpid),
                                  SCMP_SYS(gettid),
                                  SCMP_SYS(exit_group),
                                  SCMP_SYS(clock_gettime),
                                  SCMP_SYS(restart_syscall),
                                  SCMP_SYS(recvmsg),
                                  SCMP_SYS(ppoll),
                                  SCMP_SYS(lseek),
                                  SCMP_SYS(getrandom),
                                  SCMP_SYS(sched_yield)};
constexpr int kAdditionalZygoteCalls[] = {SCMP_SYS(clone), SCMP_SYS(set_robust_list), SCMP_SYS(kill), SCMP_SYS(wait4),
                                          SCMP_SYS(prctl), SCMP_SYS(getppid), SCMP_SYS(close_range), SCMP_SYS(seccomp),
                                          // For the threads of an executor and their CPU timers.
                                          SCMP_SYS(rseq), SCMP_SYS(sched_getaffinity), SCMP_SYS(timer_create),
                                          SCMP_SYS(timer_settime)};

void check_seccomp_result(int result) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), "cannot install the seccomp filter");
}

void install_filter(std::span<const int> additional_calls) {
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(seccomp_init(SCMP_ACT_ERRNO(EPERM)), &seccomp_release);
  for (const std::span<const int> calls : {std::span<const int>(kExecutorCalls), additional_calls}) {
    for (const int call : calls) check_seccomp_result(seccomp_rule_add(filter.get(), SCMP_ACT_ALLOW, call, 0));
  }
  const scmp_arg_cmp is_not_executable{.arg = 2, .op = SCMP_CMP_MASKED_EQ, .datum_a = PROT_EXEC, .datum_b = 0};
  for (const int call : {SCMP_SYS(mmap), SCMP_SYS(mprotect)}) {
    check_seccomp_result(seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, call, 1, &is_not_executable));
  }
  const scmp_arg_cmp gets_seals{.arg = 1, .op = SCMP_CMP_EQ, .datum_a = F_GET_SEALS, .datum_b = 0};
  check_seccomp_result(seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, SCMP_SYS(fcntl), 1, &gets_seals));
  // Only after ENOSYS does pthread_create() fall back to clone.
  check_seccomp_result(seccomp_rule_add(filter.get(), SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(clone3), 0));
  check_seccomp_result(seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1));
  check_seccomp_result(seccomp_load(filter.get()));
}

void lower_resource_limit(int resource, rlim_t value) {
  rlimit limit{};
  check_system_call(getrlimit(resource, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max = std::min(limit.rlim_cur, value);
  check_system_call(setrlimit(resource, &limit), "setrlimit");
}

}  // namespace

void confine_zygote() {
  lower_resource_limit(RLIMIT_CORE, 0);
  lower_resource_limit(RLIMIT_NOFILE, kMaxDescriptorCount);
#if !__has_feature(address_sanitizer)  // Its shadow memory counts as data.
  lower_resource_limit(RLIMIT_DATA, sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 2);
#endif
  tzset();  // Reads the time zone file, which the logger would otherwise open later.
  install_filter(kAdditionalZygoteCalls);
}

void confine_executor() { install_filter({}); }

}  // namespace clustermap::sandbox
