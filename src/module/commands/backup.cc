#include "map/backup_time.h"
#include "module/commands/table.h"

namespace clustermap::module {
namespace {

// The stored time is never later than the command's, so one wrong clock cannot suppress the warning `backup_overdue`.
Status record_backup(Transaction& transaction, const Command& command) {
  const int64_t now_ms = transaction.get_header().timestamp_ms;
  const auto created_ms = static_cast<int64_t>(command.fields.get_number("created_ms", now_ms));
  const int64_t previous_ms = map::read_backup_time_ms(transaction);
  transaction.send_write(map::kBackupTimeKey, std::to_string(std::min(now_ms, std::max(previous_ms, created_ms))));
  return {};
}

constexpr Field kBackupFields[] = {{"created_ms", map::kInteger<1, (uint64_t{1} << 53) - 1>,
                                    "When the backup was started, as Unix time (default: now)", kOptional}};

constexpr CommandType kBackupTypes[] = {
    {.name = "backup.record",
     .role = Role::kBackup,
     .summary = "Record that a backup is stored",
     .details = "Health and metrics show the newest one. `clustermapctl backup save` sends this command itself",
     .fields = kBackupFields,
     .example = R"({"created_ms": 1767225600000})",
     .apply_command = record_backup},
};

}  // namespace

const CommandFamily kBackupCommands{"Backups", kBackupTypes};

}  // namespace clustermap::module
