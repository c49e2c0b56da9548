#include "net/resolver.h"

#include <ares.h>
#include <fmt/core.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <ranges>
#include <span>
#include <utility>

#include "os/files.h"

namespace clustermap::net {
namespace {

constexpr std::array kFamilies = {AF_INET, AF_INET6};
constexpr std::chrono::seconds kAnswerLifetime{5};
constexpr std::chrono::milliseconds kFailureLifetime{500};
// The wait before the next name server is asked too. It doubles in each round. A late answer still counts, unless it
// uses TCP or another server has answered.
constexpr int kServerTimeoutMs = 200;
constexpr int kRoundCount = 5;
constexpr int kSlowServerTimeoutMs = 5000;  // glibc's default.

// c-ares 1.18 sends over TCP with writev(), which raises SIGPIPE in the application if the server has closed the
// connection. It sets no options on a socket from these functions.
constexpr ares_socket_functions kSocketFunctions{
    .asocket = [](int family, int type, int protocol,
                  void*) { return socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol); },
    .aclose = [](ares_socket_t socket, void*) { return close(socket); },
    .aconnect = [](ares_socket_t socket, const sockaddr* address, ares_socklen_t size,
                   void*) { return connect(socket, address, size); },
    .arecvfrom = [](ares_socket_t socket, void* buffer, size_t capacity, int flags, sockaddr* sender,
                    ares_socklen_t* sender_size,
                    void*) { return recvfrom(socket, buffer, capacity, flags, sender, sender_size); },
    .asendv =
        [](ares_socket_t socket, const iovec* buffers, int buffer_count, void*) {
          const msghdr message{.msg_iov = const_cast<iovec*>(buffers), .msg_iovlen = static_cast<size_t>(buffer_count)};
          return sendmsg(socket, &message, MSG_NOSIGNAL);
        }};

bool is_negative_answer(int status) { return status == ARES_ENOTFOUND || status == ARES_ENODATA; }

// c-ares 1.18 ignores `options use-vc`.
bool is_tcp_required() try {
  const std::string contents = os::read_file("/etc/resolv.conf");
  return std::ranges::any_of(std::views::split(contents, '\n'), [](const auto& characters) {
    const std::string_view line(characters.begin(), characters.end());
    return line.starts_with("options") && line.find("use-vc") < line.find_first_of("#;");
  });
} catch (const std::system_error&) {
  return false;
}

// Returns the absolute names to query for `host`, in the order of resolv.conf(5).
std::deque<std::string> list_search_names(const std::string& host) {
  if (host.ends_with('.')) return {host};
  std::deque<std::string> names;
  ares_channel channel = nullptr;
  ares_options options{};
  int mask = 0;
  if (ares_init(&channel) != ARES_SUCCESS) return {host + "."};
  if (ares_save_options(channel, &options, &mask) == ARES_SUCCESS) {
    for (const std::string_view domain : std::span(options.domains, options.ndomains)) {
      if (domain != ".") names.push_back(fmt::format("{}.{}{}", host, domain, domain.ends_with('.') ? "" : "."));
    }
  }
  names.insert(std::ranges::count(host, '.') >= options.ndots ? names.begin() : names.end(), host + ".");
  ares_destroy_options(&options);
  ares_destroy(channel);
  return names;
}

}  // namespace

// Has its own c-ares channel, so that it reads the current /etc/resolv.conf and uses new source ports. It applies the
// search list itself, because c-ares stops at a domain whose servers fail, where glibc continues.
class Resolver::Query {
 public:
  enum class Source : uint8_t { kHostsFile, kDns, kSlowDns };

  // A query of the hosts file is finished on return. `on_finish` runs from the poller and may destroy this object.
  Query(Poller& poller, Source source, const std::string& host, int family, Callback on_finish)
      : poller_(poller),
        timer_(poller),
        on_finish_(std::move(on_finish)),
        family_(family),
        names_(source == Source::kHostsFile ? std::deque{host} : list_search_names(host)) {
    std::string lookups = source == Source::kHostsFile ? "f" : "b";
    ares_options options{};
    options.flags = source != Source::kHostsFile && is_tcp_required() ? ARES_FLAG_USEVC : 0;
    options.timeout = source == Source::kSlowDns ? kSlowServerTimeoutMs : kServerTimeoutMs;
    options.tries = source == Source::kSlowDns ? 1 : kRoundCount;
    options.lookups = lookups.data();
    options.sock_state_cb = update_socket;
    options.sock_state_cb_data = this;
    const int mask = ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_LOOKUPS | ARES_OPT_SOCK_STATE_CB |
                     ARES_OPT_DOMAINS | (options.flags != 0 ? ARES_OPT_FLAGS : 0);
    if (const int status = ares_init_options(&channel_, &options, mask); status == ARES_SUCCESS) {
      ares_set_socket_functions(channel_, &kSocketFunctions, nullptr);
      query_next_name();
    } else {
      names_.clear();
      status_ = status;
    }
    schedule_next_step();
  }
  Query(const Query&) = delete;
  ~Query() {
    if (channel_ != nullptr) ares_destroy(channel_);
  }

  int get_status() const { return status_.value_or(ARES_ETIMEOUT); }
  bool has_server_timed_out() const { return timeout_count_ > 0; }
  const std::vector<SocketAddress>& get_addresses() const { return addresses_; }

 private:
  static void update_socket(void* argument, ares_socket_t socket, int awaits_readable, int awaits_writable) {
    auto* query = static_cast<Query*>(argument);
    if (awaits_readable == 0 && awaits_writable == 0) return query->poller_.unwatch_descriptor(socket);
    query->poller_.watch_descriptor(socket, EPOLLIN | (awaits_writable != 0 ? EPOLLOUT : 0U),
                                    [query, socket] { query->process_socket(socket); });
  }

  static void store_answer(void* argument, int status, int timeout_count, ares_addrinfo* answer) {
    auto* query = static_cast<Query*>(argument);
    query->status_ = status;
    query->timeout_count_ += timeout_count;
    if (answer == nullptr) return;
    for (const ares_addrinfo_node* node = answer->nodes; node != nullptr; node = node->ai_next) {
      query->addresses_.emplace_back(*node->ai_addr);
    }
    ares_freeaddrinfo(answer);
  }

  void query_next_name() {
    const std::string name = std::move(names_.front());
    names_.pop_front();
    const ares_addrinfo_hints hints{ARES_AI_NOSORT, family_, SOCK_STREAM, 0};
    ares_getaddrinfo(channel_, name.c_str(), nullptr, &hints, store_answer, this);
  }

  void process_socket(ares_socket_t socket) {
    ares_process_fd(channel_, socket, socket);
    schedule_next_step();
  }

  void schedule_next_step() {
    while (status_ && addresses_.empty() && !names_.empty()) {
      if (const int status = *std::exchange(status_, std::nullopt);
          !is_negative_answer(status) && status != ARES_SUCCESS)
        failure_ = status;
      query_next_name();
    }
    // A name that could not be queried may exist, so the result is not a negative answer.
    if (status_ && addresses_.empty() && failure_) status_ = failure_;
    if (status_) return timer_.start_at(Clock::now(), on_finish_);
    timeval delay{};
    ares_timeout(channel_, nullptr, &delay);
    timer_.start_at(Clock::now() + std::chrono::seconds(delay.tv_sec) + std::chrono::microseconds(delay.tv_usec),
                    [this] { process_socket(ARES_SOCKET_BAD); });
  }

  Poller& poller_;
  Poller::Timer timer_;
  Callback on_finish_;
  int family_;
  std::deque<std::string> names_;  // Not yet queried.
  ares_channel channel_ = nullptr;
  int timeout_count_ = 0;
  std::optional<int> status_;
  std::optional<int> failure_;  // Of an earlier name.
  std::vector<SocketAddress> addresses_;
};

Resolver::Resolver(Poller& poller, ChangeHandler on_change) : poller_(poller), on_change_(std::move(on_change)) {}

Resolver::~Resolver() = default;

void Resolver::refresh_host(const std::string& host) {
  if (parse_socket_address(host)) return;
  Families& families = hosts_[host];
  const auto is_due = [now = Clock::now()](const Family& family) {
    return !family.query && now >= family.refresh_time;
  };
  if (std::ranges::none_of(families, is_due)) return;

  // As with glibc, an entry of either family in the hosts file overrides DNS for both.
  const Query file_query(poller_, Query::Source::kHostsFile, host, AF_UNSPEC, [] {});
  for (size_t index = 0; index < families.size(); ++index) {
    Family& family = families[index];
    if (!file_query.get_addresses().empty()) {
      family = {file_query.get_addresses(), nullptr, Clock::now() + kAnswerLifetime, ARES_SUCCESS};
      std::erase_if(family.addresses, [&](const auto& address) { return address.get_family() != kFamilies[index]; });
    } else if (is_due(family)) {
      family.query = std::make_unique<Query>(poller_, Query::Source::kDns, host, kFamilies[index],
                                             [this, host, index] { finish_query(host, index); });
    }
  }
}

void Resolver::finish_query(const std::string& host, size_t family_index) {
  Families& families = hosts_.at(host);
  Family& family = families[family_index];
  const std::unique_ptr<Query> query = std::move(family.query);
  family.status = query->get_status();
  if (family.status == ARES_SUCCESS && query->get_addresses().empty()) family.status = ARES_ENODATA;
  if (family.status == ARES_SUCCESS) family.addresses = query->get_addresses();

  const bool has_answer = std::ranges::any_of(
      families, [](const Family& entry) { return entry.status == ARES_SUCCESS && !entry.addresses.empty(); });
  family.refresh_time = Clock::now() + (has_answer ? Clock::duration(kAnswerLifetime) : kFailureLifetime);
  // A name that has no address at all keeps the old ones: a damaged zone looks the same as a deleted name.
  if (has_answer && !families[0].query && !families[1].query) {
    for (Family& entry : families) {
      if (is_negative_answer(entry.status)) entry.addresses.clear();
    }
  }
  if (family.status == ARES_SUCCESS) {
    family.slow_query.reset();
  } else if (!has_answer && query->has_server_timed_out() && !family.slow_query) {
    family.slow_query = std::make_unique<Query>(poller_, Query::Source::kSlowDns, host, kFamilies[family_index],
                                                [this, host, family_index] { finish_slow_query(host, family_index); });
  }
  on_change_(host);
}

void Resolver::finish_slow_query(const std::string& host, size_t family_index) {
  Family& family = hosts_.at(host)[family_index];
  const std::unique_ptr<Query> query = std::move(family.slow_query);
  if (query->get_addresses().empty()) return;
  family.addresses = query->get_addresses();
  on_change_(host);
}

Resolver::Resolution Resolver::get_resolution(const std::string& host) const {
  if (const auto address = parse_socket_address(host)) return {.addresses = {*address}};
  const auto& [ipv4, ipv6] = hosts_.at(host);
  Resolution resolution{.is_pending = ipv4.query || ipv6.query, .error = ares_strerror(ipv4.status)};
  for (size_t index = 0; index < std::max(ipv4.addresses.size(), ipv6.addresses.size()); ++index) {
    if (index < ipv4.addresses.size()) resolution.addresses.push_back(ipv4.addresses[index]);
    if (index < ipv6.addresses.size()) resolution.addresses.push_back(ipv6.addresses[index]);
  }
  return resolution;
}

}  // namespace clustermap::net
