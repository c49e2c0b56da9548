#include "replica/backup.h"

#include <fmt/format.h>

#include "net/connection.h"
#include "protocol/framing.h"
#include "protocol/hello.h"

namespace clustermap::replica {

// A blocking client of the replica's local socket.
class AdminConnection {
 public:
  explicit AdminConnection(const NodeConfig& config) : connection_(net::connect_unix(loop_, config.replica_socket)) {
    connection_->start({.on_frame =
                            [this](std::string_view payload) {
                              pb::ReplicaEvent event;
                              if (!parse_message(payload, event) || event.has_status()) return;
                              reply_ = std::move(event);
                              loop_.stop();
                            },
                        .on_close =
                            [&config](const std::string& reason) {
                              throw std::runtime_error(fmt::format("{}: {}; is the member running?",
                                                                   config.replica_socket.string(), reason));
                            }});
    connection_->send_message(make_hello(config.cluster_id, pb::ROLE_ADMIN));
  }

  pb::ReplicaEvent send_request(const pb::ReplicaRequest& request) {
    net::Timer timer(loop_);
    timer.start_once(kReplyTimeout, [] {
      throw std::runtime_error(fmt::format("the replica did not answer within {} s", kReplyTimeout.count()));
    });
    connection_->send_message(request);
    loop_.run();
    return std::move(reply_);
  }

 private:
  static constexpr std::chrono::seconds kReplyTimeout{30};

  net::EventLoop loop_;
  net::ConnectionPtr connection_;
  pb::ReplicaEvent reply_;
};

namespace {

void ignore_row(store::Series /*series*/, uint64_t /*row_number*/, const std::string& /*row*/) {}

BackupSummary summarize_backup(const pb::BackupHeader& header, const store::StateSnapshot& snapshot) {
  return {.cluster_id = header.cluster_id(),
          .created_ms = header.created_ms(),
          .is_stale = header.stale(),
          .epoch = snapshot.sealed.epoch,
          .hash = snapshot.sealed.hash,
          .last_command_index = snapshot.state.installed_command_index(),
          .record_count = snapshot.sealed.records.get_record_count()};
}

}  // namespace

BackupStream::BackupStream(const NodeConfig& config, bool verifies_records)
    : connection_(std::make_unique<AdminConnection>(config)) {
  if (!verifies_records) receiver_.discard_records();
  pb::ReplicaRequest request;
  request.set_read_barrier(true);
  header_.set_cluster_id(config.cluster_id);
  header_.set_created_ms(net::get_unix_time_ms());
  header_.set_stale(!connection_->send_request(request).read_barrier_passed());
  unread_bytes_ = encoder_.encode_header(header_);
}

BackupStream::~BackupStream() = default;

std::string BackupStream::read_part() {
  if (completion_) return {};
  pb::ReplicaRequest request;
  *request.mutable_backup() = receiver_.make_request();
  pb::ReplicaEvent reply = connection_->send_request(request);
  if (reply.has_error()) throw std::runtime_error(reply.error().message());
  unread_bytes_ += encoder_.encode_frame(reply.backup_chunk());
  auto completion = receiver_.add_chunk(std::move(*reply.mutable_backup_chunk()), ignore_row);
  if (!completion) throw std::runtime_error(completion.error().message);
  completion_ = std::move(*completion);
  return std::exchange(unread_bytes_, {});
}

BackupSummary BackupStream::get_summary() const { return summarize_backup(header_, completion_.value().snapshot); }

BackupSummary save_backup(const NodeConfig& config, const std::filesystem::path& file) {
  BackupStream stream(config, /*verifies_records=*/true);
  store::BackupWriter writer(file);
  for (std::string part = stream.read_part(); !part.empty(); part = stream.read_part()) writer.write_bytes(part);
  writer.finish_file();
  return stream.get_summary();
}

BackupSummary inspect_backup(const std::filesystem::path& file) {
  const store::BackupContents contents = store::read_backup(file, ignore_row);
  return summarize_backup(contents.header, contents.transfer.snapshot);
}

}  // namespace clustermap::replica
