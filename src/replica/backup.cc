#include "replica/backup.h"

#include <fmt/format.h>

#include "net/connection.h"
#include "protocol/framing.h"
#include "protocol/hello.h"
#include "store/backup_file.h"

namespace clustermap::replica {
namespace {

constexpr std::chrono::seconds kReplyTimeout{30};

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
  net::EventLoop loop_;
  net::ConnectionPtr connection_;
  pb::ReplicaEvent reply_;
};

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

BackupSummary save_backup(const NodeConfig& config, const std::filesystem::path& file) {
  AdminConnection connection(config);
  pb::ReplicaRequest request;
  request.set_read_barrier(true);
  pb::BackupHeader header;
  header.set_cluster_id(config.cluster_id);
  header.set_created_ms(net::get_unix_time_ms());
  header.set_stale(!connection.send_request(request).read_barrier_passed());

  store::BackupWriter writer(file, header);
  store::TransferReceiver receiver({}, 1);
  while (true) {
    *request.mutable_backup() = receiver.make_request();
    pb::ReplicaEvent reply = connection.send_request(request);
    if (reply.has_error()) throw std::runtime_error(reply.error().message());
    writer.write_frame(reply.backup_chunk());
    const auto completion = receiver.add_chunk(std::move(*reply.mutable_backup_chunk()), ignore_row);
    if (!completion) throw std::runtime_error(completion.error().message);
    if (*completion) {
      writer.finish_file();
      return summarize_backup(header, (*completion)->snapshot);
    }
  }
}

BackupSummary inspect_backup(const std::filesystem::path& file) {
  const store::BackupContents contents = store::read_backup(file, ignore_row);
  return summarize_backup(contents.header, contents.transfer.snapshot);
}

}  // namespace clustermap::replica
