#include "store/result_archive.h"

#include <algorithm>

#include "records/sha256.h"

namespace clustermap::store {
namespace {

// Among 10^11 request ids, two share a digest with a probability below 10^-7.
constexpr size_t kDigestBytes = 12;
// Only tells a caller who reuses an id for another command. Neither answer applies that command.
constexpr size_t kBodyHashBytes = 4;
// This many rows occupy the sender and the receiver for a few milliseconds.
constexpr int kMaxPageRowCount = 10'000;
constexpr int64_t kMillisecondsPerDay = 86'400'000;

std::string make_row_key(std::string_view digest) { return std::string(kArchiveKeyPrefix).append(digest); }

std::string compute_row_key(std::string_view request_key) {
  return make_row_key(to_view(compute_sha256({request_key})).substr(0, kDigestBytes));
}

uint64_t compute_day(int64_t time_ms) { return std::clamp<int64_t>(time_ms / kMillisecondsPerDay, 0, UINT16_MAX); }

std::string encode_day(uint64_t day) { return encode_number(day).substr(kNumberBytes - kArchiveDayBytes); }

}  // namespace

void ResultArchive::add_result(std::string_view request_key, const pb::CommandResult& result) {
  pb::CommandResult abridged;
  abridged.set_command_index(result.command_index());
  abridged.set_epoch(result.epoch());
  abridged.set_kind(result.kind());
  abridged.set_body_sha256(result.body_sha256().substr(0, kBodyHashBytes));
  abridged.set_response(result.response());
  if (result.has_error()) {
    pb::CommandError& error = *abridged.mutable_error() = result.error();
    error.clear_message();
    error.clear_fault();
    if (result.error().has_fault()) {
      error.mutable_fault()->set_stage(result.error().fault().stage());
      error.mutable_fault()->set_kind(result.error().fault().kind());
    }
  }
  buffer_.put_row(Table::kState, compute_row_key(request_key),
                  encode_day(compute_day(result.timestamp_ms())) + abridged.SerializeAsString());
}

std::optional<pb::CommandResult> ResultArchive::find_result(std::string_view request_key, ReadMode mode) const {
  auto row = buffer_.find_row(Table::kState, compute_row_key(request_key), mode);
  if (!row) return std::nullopt;
  auto result = parse_row<pb::CommandResult>(row->erase(0, kArchiveDayBytes));
  if (result.has_error()) {
    result.mutable_error()->set_message("the command was rejected, and its error message is no longer retained");
  }
  return result;
}

void ResultArchive::expire_results(int64_t time_ms, uint64_t day_count) {
  if (const uint64_t day = compute_day(time_ms); day > day_count) {
    buffer_.set_first_archived_day(encode_day(day - day_count));
  }
}

void ResultArchive::delete_results_after(uint64_t last_epoch) {
  pb::ArchivePage page;
  do {
    page = read_page(page.next_digest(), SIZE_MAX, PageTimer({}));
    for (const pb::ArchivePage::Row& row : page.rows()) {
      if (parse_row<pb::CommandResult>(std::string_view(row.value()).substr(kArchiveDayBytes)).epoch() > last_epoch)
        buffer_.add_mutation({Mutation::Kind::kDelete, Table::kState, make_row_key(row.digest()), {}});
    }
    buffer_.submit_batch();
  } while (page.has_next_digest());
}

pb::ArchivePage ResultArchive::read_page(std::string_view first_digest, size_t max_bytes,
                                         const PageTimer& timer) const {
  pb::ArchivePage page;
  size_t page_bytes = 0;
  buffer_.scan_archive_rows(make_row_key(first_digest), [&](std::string_view key, std::string_view value) {
    const std::string digest(key.substr(kArchiveKeyPrefix.size()));
    if (page_bytes > 0 && (page_bytes >= max_bytes || page.rows_size() == kMaxPageRowCount || timer.has_expired())) {
      page.set_next_digest(digest);
      return false;
    }
    pb::ArchivePage::Row& row = *page.add_rows();
    row.set_digest(digest);
    row.mutable_value()->assign(value);
    page_bytes += row.ByteSizeLong();
    return true;
  });
  return page;
}

void ResultArchive::import_page(const pb::ArchivePage& page) {
  for (const pb::ArchivePage::Row& row : page.rows()) {
    buffer_.put_row(Table::kState, make_row_key(row.digest()), row.value());
  }
}

}  // namespace clustermap::store
