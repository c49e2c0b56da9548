// Streams a backup. The next part is read only when the previous one is sent, so a slow client holds no queue.
#include "replica/backup.h"

#include <spdlog/spdlog.h>

#include "gateway/http/authentication.h"
#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

// Each makes the replica keep one state of the map.
constexpr int kMaxDownloadCount = 4;

struct Download {
  Download() { ++count; }
  Download(const Download&) = delete;
  ~Download() { --count; }

  static inline std::atomic<int> count = 0;
  std::optional<replica::BackupStream> stream;  // Only `backup_thread` reads from it.
};

void read_part(const BackupServices& services, const ExchangePtr& exchange, const std::shared_ptr<Download>& download,
               const BodyPartHandler& on_part) {
  const auto read_stream = [&config = services.config, download]() -> Result<std::string> {
    try {
      if (!download->stream) download->stream.emplace(config, /*verifies_records=*/false);
      return download->stream->read_part();
    } catch (const std::runtime_error& error) {
      return Error{ErrorCode::kUnavailable, error.what()};
    }
  };
  services.backup_thread.run_task(read_stream, [&services, exchange, on_part](Result<std::string> part) {
    if (part && find_caller(services.replica, exchange->authorization) != exchange->caller)
      part = Error{ErrorCode::kUnauthorized, "the bearer token was revoked or rotated, or expired, during the backup"};
    if (!part) spdlog::warn("backup_failed principal={} error={}", exchange->caller.principal, part.error().message);
    on_part(std::move(part));
  });
}

}  // namespace

void handle_get_backup(const BackupServices& services, const ExchangePtr& exchange) {
  if (Download::count >= kMaxDownloadCount)
    throw Error{ErrorCode::kOverloaded, fmt::format("this member is already sending {} backups", kMaxDownloadCount)};
  const auto download = std::make_shared<Download>();
  const EpochNumber epoch = services.replica.get_state().epoch;
  read_part(services, exchange, download, [&services, exchange, download, epoch](Result<std::string> part) {
    if (!part) return send_error(*exchange, part.error());
    const pb::BackupHeader& header = download->stream->get_header();
    if (header.stale() && exchange->parameters.contains("consistency"))
      return send_error(*exchange, make_no_quorum_error());
    spdlog::info("backup_started principal={} stale={}", exchange->caller.principal, header.stale());
    exchange->send_response({.body = std::move(*part),
                             .content_type = "application/octet-stream",
                             .extra_headers = fmt::format(
                                 "Clustermap-Created-Ms: {}\r\nClustermap-Min-Epoch: {}\r\nClustermap-Stale: {}\r\n",
                                 header.created_ms(), epoch, header.stale()),
                             .read_body_part = std::bind_front(read_part, std::ref(services), exchange, download)});
  });
}

}  // namespace clustermap::gateway
