#include "replica/server/start_permit.h"

#include <fstream>

#include "base/encoding.h"
#include "os/file_identity.h"

namespace clustermap::replica {
namespace {

// Its contents are the Unix time of its issue, in milliseconds, and its own identity.
constexpr std::string_view kFileName = "start.permit";

}  // namespace

void write_start_permit(const std::filesystem::path& member_directory, int64_t now_ms) {
  const auto write_contents = [now_ms](const os::File& file) {
    file.write_all(std::to_string(now_ms) + ' ' + encode_hex(os::read_file_identity(file)) + '\n');
  };
  os::replace_file(member_directory / kFileName, write_contents, 0644);
}

void consume_start_permit(const std::filesystem::path& member_directory) {
  if (std::filesystem::remove(member_directory / kFileName)) os::sync_parent_directory(member_directory / kFileName);
}

bool has_start_permit(const std::filesystem::path& member_directory, int64_t now_ms) try {
  const int64_t lifetime_ms = std::chrono::milliseconds(kStartPermitLifetime).count();
  int64_t issue_time_ms = 0;
  std::string identity;
  return (std::ifstream(member_directory / kFileName) >> issue_time_ms >> identity) &&
         issue_time_ms > now_ms - lifetime_ms && issue_time_ms < now_ms + lifetime_ms &&
         identity == encode_hex(os::read_file_identity(member_directory / kFileName));
} catch (const std::system_error&) {
  return false;
}

}  // namespace clustermap::replica
