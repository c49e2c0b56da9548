#include "client/session_group.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <system_error>

#include "client/session_link.h"

namespace clustermap::client {
namespace {

using std::chrono::milliseconds;

// The time per batch for expensive links, and again for timers. It bounds the delay that they add to live epochs.
constexpr milliseconds kTimeSlice{1};
constexpr milliseconds kMaxWait{60'000};

int compute_wait_ms(const SessionGroup::State& state, milliseconds max_wait) {
  if (!state.timers.empty()) {
    max_wait = std::min(max_wait, std::chrono::ceil<milliseconds>(state.timers.begin()->first - net::Clock::now()));
  }
  return static_cast<int>(std::clamp(max_wait, milliseconds(0), kMaxWait).count());
}

void handle_link_event(const SessionGroup::State& state, const epoll_event& event) {
  // An earlier event of the batch may have closed the link.
  if (RelayLink* link = state.links[event.data.fd]) link->handle_events(event.events);
}

void handle_expensive_events(const SessionGroup::State& state) {
  const auto deadline = net::Clock::now() + kTimeSlice;
  epoll_event event{};
  while (epoll_wait(state.expensive_epoll_descriptor, &event, 1, 0) == 1) {
    handle_link_event(state, event);
    if (net::Clock::now() >= deadline) return;
  }
}

void handle_events(const SessionGroup::State& state, std::span<const epoll_event> events) {
  bool has_expensive_events = false;
  for (const epoll_event& event : events) {
    if (event.data.fd == state.interrupt_descriptor) {
      eventfd_t count = 0;
      eventfd_read(state.interrupt_descriptor, &count);
    } else if (event.data.fd == state.expensive_epoll_descriptor) {
      has_expensive_events = true;
    } else {
      handle_link_event(state, event);
    }
  }
  if (has_expensive_events) handle_expensive_events(state);
}

void run_timers(SessionGroup::State& state) {
  const auto deadline = net::Clock::now() + kTimeSlice;
  while (!state.timers.empty() && state.timers.begin()->first <= state.now) {
    state.timers.begin()->second->handle_timer();
    if (net::Clock::now() >= deadline) return;
  }
}

}  // namespace

SessionGroup::State::State(const ClientConfig& config, SectionMask requested_sections, size_t shared_epoch_count)
    : cluster_id(config.cluster_id),
      sections(requested_sections),
      tls_context({.ca_file = config.ca_file}, net::TlsContext::Mode::kVerifyPeer),
      relays(config),
      verifier(requested_sections, shared_epoch_count),
      epoll_descriptor(epoll_create1(EPOLL_CLOEXEC)),
      expensive_epoll_descriptor(epoll_create1(EPOLL_CLOEXEC)),
      interrupt_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

SessionGroup::State::~State() {
  close(interrupt_descriptor);
  close(expensive_epoll_descriptor);
  close(epoll_descriptor);
}

SessionGroup::SessionGroup(const ClientConfig& config, SectionMask sections, size_t shared_epoch_count)
    : state_(std::make_unique<State>(config, sections, shared_epoch_count)) {
  for (const int descriptor : {state_->interrupt_descriptor, state_->expensive_epoll_descriptor}) {
    epoll_event event{EPOLLIN, {.fd = descriptor}};
    if (epoll_ctl(state_->epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event) != 0) {
      throw std::system_error(errno, std::system_category(), "cannot create the epoll instance of a session group");
    }
  }
}

SessionGroup::~SessionGroup() = default;

size_t SessionGroup::process_events(milliseconds max_wait) {
  State& state = *state_;
  state.events.resize(state.links.size() + 1);
  const int event_count = epoll_wait(state.epoll_descriptor, state.events.data(), static_cast<int>(state.events.size()),
                                     compute_wait_ms(state, max_wait));
  // After EINTR, such as from SIGSTOP and SIGCONT, no timeout may be judged before the sockets are read.
  if (event_count < 0) return 0;
  state.now = net::Clock::now();
  handle_events(state, std::span(state.events).first(event_count));
  run_timers(state);
  return event_count;
}

void SessionGroup::interrupt_wait() { eventfd_write(state_->interrupt_descriptor, 1); }

}  // namespace clustermap::client
