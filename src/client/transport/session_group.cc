#include "client/transport/session_group.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <span>

#include "client/transport/session_link.h"
#include "os/system_call.h"

namespace clustermap::client {
namespace {

using std::chrono::milliseconds;
using Clock = os::BootClock;

constexpr milliseconds kMinTimeSlice{1};
constexpr milliseconds kMaxWait{60'000};

int compute_wait_ms(const SessionGroup::State& state, milliseconds max_wait) {
  if (max_wait == milliseconds::max()) return -1;
  if (!state.timers.empty() && max_wait > milliseconds(0)) {
    max_wait = std::min(max_wait, std::chrono::ceil<milliseconds>(state.timers.begin()->first - Clock::now()));
  }
  return static_cast<int>(std::clamp(max_wait, milliseconds(0), kMaxWait).count());
}

// An earlier event of the batch may have closed the link.
RelayLink* find_link(const SessionGroup::State& state, const epoll_event& event) {
  return static_cast<size_t>(event.data.fd) < state.links.size() ? state.links[event.data.fd] : nullptr;
}

// Bounds the delay that expensive links, and again timers, add to live epochs. The slice grows with the batch, or
// a thread whose live links saturate it would complete only a few handshakes per second.
Clock::time_point get_slice_deadline(const SessionGroup::State& state) {
  const auto now = Clock::now();
  return now + std::max<Clock::duration>(kMinTimeSlice, (now - state.now) / 2);
}

void handle_expensive_events(const SessionGroup::State& state) {
  const auto deadline = get_slice_deadline(state);
  epoll_event event{};
  while (epoll_wait(state.expensive_epoll_descriptor.get(), &event, 1, 0) == 1) {
    if (RelayLink* link = find_link(state, event)) link->handle_events(event.events);
    if (Clock::now() >= deadline) return;
  }
}

// Links go first: they carry the live epochs.
void handle_events(const SessionGroup::State& state, std::span<const epoll_event> events) {
  std::vector<const std::function<void()>*> handlers;
  for (const epoll_event& event : events) {
    if (RelayLink* link = find_link(state, event)) {
      link->handle_events(event.events);
    } else if (const auto entry = state.descriptor_handlers.find(event.data.fd);
               entry != state.descriptor_handlers.end()) {
      handlers.push_back(&entry->second);
    }
  }
  for (const auto* handler : handlers) (*handler)();
}

// `batch_time` precedes the batch's reads, so no timeout is judged while its input waits in a socket.
void run_timers(SessionGroup::State& state, feed::TimePoint batch_time) {
  const auto is_due = [&] { return !state.timers.empty() && state.timers.begin()->first <= batch_time; };
  if (!is_due()) return;
  const auto deadline = get_slice_deadline(state);
  do {
    state.timers.begin()->second->handle_timer();
  } while (is_due() && Clock::now() < deadline);
}

}  // namespace

SessionGroup::State::State(const ClientConfig& config, SectionMask requested_sections, SessionGroupOptions options)
    : cluster_id(config.cluster_id),
      sections(requested_sections),
      tls_context({.ca_file = config.ca_file, .identity_file = options.identity_file},
                  net::TlsContext::Mode::kVerifyPeer),
      context{options.fixed_relays.empty() ? feed::RelayDirectory(config.members, std::move(options.preferred_relays))
                                           : feed::RelayDirectory::make_fixed(std::move(options.fixed_relays)),
              options.verifier ? std::move(options.verifier) : std::make_unique<feed::EpochVerifier>(),
              std::mt19937_64(std::random_device()())},
      epoll_descriptor(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      expensive_epoll_descriptor(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  watch_descriptor(expensive_epoll_descriptor.get(), [this] { handle_expensive_events(*this); });
  watch_descriptor(connector.get_descriptor(), [this] { connector.process_events(); });
}

void SessionGroup::State::watch_descriptor(int descriptor, std::function<void()> handler) {
  epoll_event event{EPOLLIN, {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_descriptor.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  descriptor_handlers[descriptor] = std::move(handler);
}

// A timer that moves to a later time costs a system call, which is a tenth of an early wakeup. Among many sessions the
// first timer moves too often for that.
void SessionGroup::State::arm_timer_descriptor() {
  if (!timer_descriptor || timers.empty() || timers.begin()->first == timer_descriptor_time) return;
  if (timers.size() > 1 && timers.begin()->first > timer_descriptor_time) return;
  timer_descriptor_time = timers.begin()->first;
  const std::lldiv_t time = std::lldiv(timer_descriptor_time.time_since_epoch().count(), std::nano::den);
  const itimerspec schedule{.it_value = {time.quot, time.rem}};
  timerfd_settime(timer_descriptor->get(), TFD_TIMER_ABSTIME, &schedule, nullptr);
}

SessionGroup::SessionGroup(const ClientConfig& config, SectionMask sections, SessionGroupOptions options)
    : state_(std::make_unique<State>(config, sections, std::move(options))) {}

SessionGroup::~SessionGroup() = default;

size_t SessionGroup::process_events(milliseconds max_wait) {
  State& state = *state_;
  // The kernel would otherwise start and cancel a timer for each wait.
  if (max_wait == milliseconds::max()) get_descriptor();
  state.events.resize(state.links.size() + state.descriptor_handlers.size());
  const int event_count = epoll_wait(state.epoll_descriptor.get(), state.events.data(),
                                     static_cast<int>(state.events.size()), compute_wait_ms(state, max_wait));
  // After EINTR, such as from SIGSTOP and SIGCONT, no timeout may be judged before the sockets are read.
  if (event_count < 0) return 0;
  const feed::TimePoint batch_time = state.now = Clock::now();
  handle_events(state, std::span(state.events).first(event_count));
  run_timers(state, batch_time);
  state.closed_links.clear();
  state.arm_timer_descriptor();
  return event_count;
}

int SessionGroup::get_descriptor() const {
  State& state = *state_;
  if (!state.timer_descriptor) {
    state.timer_descriptor.emplace(
        check_system_call(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create"));
    state.watch_descriptor(state.timer_descriptor->get(), [&state] {
      eventfd_t expiration_count = 0;
      eventfd_read(state.timer_descriptor->get(), &expiration_count);
      state.timer_descriptor_time = feed::TimePoint::max();
    });
    state.arm_timer_descriptor();
  }
  return state.epoll_descriptor.get();
}

void SessionGroup::watch_descriptor(int descriptor, std::function<void()> handler) {
  state_->watch_descriptor(descriptor, std::move(handler));
}

}  // namespace clustermap::client
