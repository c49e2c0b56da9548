#include "clustermap-sim/control_protocol.h"

#include <endian.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/encoding.h"
#include "net/socket_address.h"
#include "os/system_call.h"
#include "protocol/framing.h"

namespace clustermap::sim {
namespace {

constexpr int kMaxViolationsPerCheck = 100;

// `violation` starts with the name of its check and a colon.
void append_violation(std::vector<std::string>& violations, std::string violation) {
  const std::string prefix = violation.substr(0, violation.find(':') + 1);
  const auto is_same_check = [&](const std::string& other) { return other.starts_with(prefix); };
  if (std::ranges::count_if(violations, is_same_check) < kMaxViolationsPerCheck)
    violations.push_back(std::move(violation));
}

// Repeats `transfer`, which is send() or recv(), until all `size` bytes are done.
void transfer_all(auto transfer, int descriptor, void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(transfer(descriptor, static_cast<char*>(data) + offset, size - offset, MSG_NOSIGNAL));
    if (count <= 0)
      throw std::runtime_error("the connection between the coordinator and a subscriber process has closed");
    offset += count;
  }
}

}  // namespace

void record_hash(Measurements& measurements, EpochNumber epoch, const std::string& hash) {
  const std::string& known_hash = measurements.hashes.try_emplace(epoch, hash).first->second;
  if (known_hash == hash) return;
  add_violation(measurements.violations, "one_hash_per_epoch",
                fmt::format("epoch {} has the hashes {} and {}", epoch, encode_hex(known_hash), encode_hex(hash)));
}

void merge_arrival(EpochArrival& total, const EpochArrival& part, TimeNs clock_offset) {
  for (const auto field : {&EpochArrival::live, &EpochArrival::daemons, &EpochArrival::undisturbed}) {
    if (part.*field != 0) total.*field = std::max(total.*field, part.*field - clock_offset);
  }
}

void merge_arrivals(Arrivals& total, const Arrivals& part, TimeNs clock_offset) {
  for (const auto& [epoch, arrival] : part) merge_arrival(total[epoch], arrival, clock_offset);
}

void merge_measurements(Measurements& total, const Measurements& part, TimeNs clock_offset) {
  merge_arrivals(total.arrivals, part.arrivals, clock_offset);
  for (const auto& [epoch, hash] : part.hashes) record_hash(total, epoch, hash);
  for (const FailureReport& report : part.reports) {
    total.reports.push_back({report.reporter_id, report.target_id, report.time - clock_offset});
  }
  for (const Outage& outage : part.outages) {
    total.outages.push_back({outage.start_time - clock_offset, outage.end_time - clock_offset});
  }
  for (const auto& [code, count] : part.disconnect_counts) total.disconnect_counts[code] += count;
  total.snapshot_count += part.snapshot_count;
  total.library_subscriber_count += part.library_subscriber_count;
  total.lookup_count += part.lookup_count;
  total.feed_start_count += part.feed_start_count;
  total.generation_count += part.generation_count;
  total.compaction_count += part.compaction_count;
  for (const std::string& violation : part.violations) append_violation(total.violations, violation);
}

void add_violation(std::vector<std::string>& violations, std::string_view check, std::string_view detail) {
  append_violation(violations, fmt::format("{}: {}", check, detail));
}

ControlChannel::~ControlChannel() { close(descriptor_); }

void ControlChannel::send_message(const nlohmann::json& message) const {
  std::string frame(kFrameHeaderBytes, 0);
  nlohmann::json::to_cbor(message, frame);
  const uint32_t header = htole32(frame.size() - kFrameHeaderBytes);
  std::memcpy(frame.data(), &header, sizeof header);
  transfer_all(send, descriptor_, frame.data(), frame.size());
}

nlohmann::json ControlChannel::receive_message() const {
  uint32_t header = 0;
  transfer_all(recv, descriptor_, &header, sizeof header);
  const size_t size = le32toh(header);
  if (size > kMaxFrameBytes) throw std::runtime_error(fmt::format("a control frame announces {} bytes", size));
  std::string payload(size, 0);
  transfer_all(recv, descriptor_, payload.data(), size);
  return nlohmann::json::from_cbor(payload);
}

bool ControlChannel::wait_until_readable(TimeNs timeout) const {
  pollfd request{descriptor_, POLLIN, 0};
  const timespec duration{timeout / 1'000'000'000, timeout % 1'000'000'000};
  return ppoll(&request, 1, &duration, nullptr) > 0;
}

bool ControlChannel::is_closed() const {
  char byte = 0;
  return recv(descriptor_, &byte, 1, MSG_PEEK) <= 0;
}

std::string ControlChannel::get_local_host() const {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  check_system_call(getsockname(descriptor_, reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return address.ss_family == AF_UNIX ? "127.0.0.1"
                                      : net::SocketAddress(reinterpret_cast<sockaddr&>(address)).format_host();
}

}  // namespace clustermap::sim
