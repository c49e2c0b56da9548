#include "receiver.h"

#include <fmt/format.h>

namespace clustermap::bench {
namespace {

constexpr uint32_t kMaxStartingSubscribers = 64;

}  // namespace

void Receiver::add_subscriber(int descriptor, bool is_etcd) {
  Cursor& cursor = cursors_[handlers_.size()];
  if (is_etcd) {
    auto connection = std::make_unique<EtcdConnection>(descriptor);
    ++starting_count_;
    connection->watch_key(kMapKey, [this, &cursor](const etcd::WatchResponse& response) {
      if (response.created()) --starting_count_;
      for (const auto& event : response.events()) consume_batch(cursor, event.kv().value());
    });
    handlers_.push_back(std::move(connection));
  } else {
    handlers_.push_back(std::make_unique<PlainConnection>(
        descriptor, [this, &cursor](std::string_view bytes) { consume_bytes(cursor, bytes); }));
  }
  poller_.add_handler(*handlers_.back());
  while (starting_count_ >= kMaxStartingSubscribers) poller_.dispatch_input(kPollInterval);
}

void Receiver::wait_until_watching() {
  while (starting_count_ > 0) poller_.dispatch_input(kPollInterval);
  times_.ready_time = get_time_ns();
}

void Receiver::receive_batches() {
  while (arrived_count_ < plan_.batches.size()) {
    // A process for one host waits for its input, as an agent does.
    if (cursors_.size() == 1) {
      poller_.dispatch_input(sim::to_nanoseconds(1));
      continue;
    }
    const TimeNs next_poll_time = get_time_ns() + kPollInterval;
    poller_.dispatch_input(0);
    sleep_until(next_poll_time);
  }
}

void Receiver::consume_bytes(Cursor& cursor, std::string_view bytes) {
  if (plan_.stream.compare(cursor.position, bytes.size(), bytes) != 0) {
    throw std::runtime_error(fmt::format("a subscriber received wrong bytes at position {}", cursor.position));
  }
  cursor.position += bytes.size();
  for (size_t& index = cursor.batch_index;
       index < plan_.batches.size() && plan_.batches[index].end_position <= cursor.position; ++index) {
    count_holder(index);
  }
}

// Batches that are written to different members may commit in either order.
void Receiver::consume_batch(Cursor& cursor, std::string_view bytes) {
  const size_t batch_count = plan_.batches.size();
  cursor.has_batch.resize(batch_count);
  size_t index = cursor.batch_index;
  while (index < batch_count && (cursor.has_batch[index] || plan_.get_bytes(index, index + 1) != bytes)) ++index;
  if (index == batch_count) throw std::runtime_error("a subscriber received a wrong or repeated batch");
  cursor.has_batch[index] = true;
  while (cursor.batch_index < batch_count && cursor.has_batch[cursor.batch_index]) ++cursor.batch_index;
  count_holder(index);
}

void Receiver::count_holder(size_t batch_index) {
  if (++holder_counts_[batch_index] < cursors_.size()) return;
  times_.arrival_times[batch_index] = get_time_ns();
  ++arrived_count_;
}

}  // namespace clustermap::bench
