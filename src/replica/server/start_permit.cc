#include "replica/server/start_permit.h"

#include <fstream>

#include "os/files.h"

namespace clustermap::replica {
namespace {

// Its contents are the Unix time of its issue, in milliseconds.
constexpr std::string_view kFileName = "start.permit";

}  // namespace

void write_start_permit(const std::filesystem::path& member_directory, int64_t now_ms) {
  os::write_file(member_directory / kFileName, std::to_string(now_ms) + '\n', 0644);
}

void consume_start_permit(const std::filesystem::path& member_directory) {
  if (std::filesystem::remove(member_directory / kFileName)) os::sync_parent_directory(member_directory / kFileName);
}

bool has_start_permit(const std::filesystem::path& member_directory, int64_t now_ms) {
  const int64_t lifetime_ms = std::chrono::milliseconds(kStartPermitLifetime).count();
  int64_t issue_time_ms = 0;
  return (std::ifstream(member_directory / kFileName) >> issue_time_ms) && issue_time_ms > now_ms - lifetime_ms &&
         issue_time_ms < now_ms + lifetime_ms;
}

}  // namespace clustermap::replica
