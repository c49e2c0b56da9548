#include "store/history.h"

#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "protocol/log.pb.h"
#include "protocol/past_epoch.h"

namespace clustermap::store {
namespace {

using ListRequest = pb::ReplicaRequest::ListResults;

constexpr std::string_view kFaultPrefix = "f";
// These limits bound the time for which one read delays the others.
constexpr size_t kMaxReplyBytes = 512 << 10;
constexpr size_t kMaxParsedCommandBytes = 16 << 20;
constexpr size_t kMaxScannedResults = 5000;
constexpr uint32_t kMaxListedResults = 1000;
constexpr uint64_t kMaxListedEpochs = 250;
constexpr uint64_t kMaxTrimmedBlockCount = 2000;
constexpr int kMaxArchivedResultCount = 1000;
constexpr int64_t kResultProtectionMs = 3'600'000;

Table get_table(Series series) {
  return static_cast<Table>(static_cast<int>(Table::kCommands) + static_cast<int>(series));
}

std::string make_principal_prefix(std::string_view principal) { return "p" + make_request_key(principal, {}); }

// A built-in principal never retries an id.
bool is_built_in(std::string_view principal) { return principal.starts_with('@'); }

std::string encode_sections(const pb::StoredEpoch& stored, SectionMask sections) {
  pb::EpochDelta digests;
  *digests.mutable_section_digests() = stored.digests();
  // Concatenated messages merge, which saves parsing the delta.
  if (sections == kPublishedSections) return stored.delta() + digests.SerializeAsString();
  return filter_delta(parse_row<pb::EpochDelta>(stored.delta()), get_section_digests(digests).value(), sections)
      .SerializeAsString();
}

bool matches_request(const pb::CommandResult& result, const ListRequest& request, CommandIndex first_index) {
  if (request.descending() ? result.command_index() > first_index : result.command_index() < first_index) return false;
  if (request.faults_only() && !result.error().has_fault()) return false;
  return !request.has_principal() || result.principal() == request.principal();
}

bool exceeds_page_limits(size_t reply_bytes, size_t parsed_bytes, const PageTimer& timer) {
  return reply_bytes >= kMaxReplyBytes || parsed_bytes >= kMaxParsedCommandBytes ||
         (reply_bytes > 0 && timer.has_expired());
}

// A binary search for the last row in [low, high) that satisfies `predicate`. Returns `low` if there is none.
uint64_t find_last_row(uint64_t low, uint64_t high, const auto& predicate) {
  while (high - low > 1) {
    const uint64_t middle = low + (high - low) / 2;
    (predicate(middle) ? low : high) = middle;
  }
  return low;
}

}  // namespace

std::string make_request_key(std::string_view principal, std::string_view request_id) {
  std::string key;
  key.reserve(2 + principal.size() + request_id.size());
  key.append(encode_number(principal.size()), kNumberBytes - 2).append(principal).append(request_id);
  return key;
}

const std::string& get_audit_body(const pb::Command& command) {
  return command.kind() == pb::Command::MAP ? command.body() : command.description();
}

template <typename Message>
Message History::read_message(Series series, uint64_t row_number, ReadMode mode) const {
  return parse_row<Message>(std::string_view(read_row(series, row_number, mode)).substr(kNumberBytes));
}

std::string History::read_row(Series series, uint64_t row_number, ReadMode mode) const {
  auto row = buffer_.find_row(get_table(series), encode_number(row_number), mode);
  if (!row || row->size() < kNumberBytes) {
    throw CorruptionError(fmt::format("row {} of history series {} is missing", row_number, static_cast<int>(series)));
  }
  return std::move(*row);
}

uint64_t History::append_row(Series series, const google::protobuf::MessageLite& message,
                             std::optional<uint64_t> weight) {
  pb::SeriesRange& range = *state_.mutable_series(static_cast<int>(series));
  const uint64_t row_number = range.end();
  std::string row = encode_number(range.total_weight());
  message.AppendToString(&row);
  range.set_end(row_number + 1);
  range.set_total_weight(range.total_weight() + weight.value_or(row.size()));
  buffer_.put_row(get_table(series), encode_number(row_number), std::move(row));
  return row_number;
}

uint64_t History::append_commands(const pb::PaxosEntry& entry) {
  return append_row(Series::kCommands, entry, std::nullopt);
}

void History::append_results(pb::ResultBlock& block) {
  for (pb::CommandResult& result : *block.mutable_results()) {
    if (result.error().fault().reproducer().empty()) continue;
    pb::Fault row;
    row.mutable_reproducer()->swap(*result.mutable_error()->mutable_fault()->mutable_reproducer());
    (*block.mutable_reproducer_rows())[result.command_index()] = append_row(Series::kReproducers, row, std::nullopt);
  }
  index_results(append_row(Series::kResults, block, block.results_size()), block);
}

void History::append_epoch(pb::StoredEpoch epoch, const pb::StoredEpoch& rewind) {
  const uint64_t weight = kNumberBytes + epoch.ByteSizeLong();
  epoch.MergeFrom(rewind);
  append_row(Series::kEpochs, epoch, weight);
}

void History::import_row(Series series, uint64_t row_number, std::string row) {
  if (series == Series::kResults) {
    index_results(row_number, parse_row<pb::ResultBlock>(std::string_view(row).substr(kNumberBytes)));
  }
  buffer_.put_row(get_table(series), encode_number(row_number), std::move(row));
}

bool History::has_gaps() const { return std::ranges::any_of(state_.series(), store::has_gap); }

void History::fill_archive_gap(const pb::ArchivePage& page) {
  archive_.import_page(page);
  if (page.has_next_digest()) return state_.set_next_archive_digest(page.next_digest());
  state_.clear_next_archive_digest();
  abandon_gaps(Series::kResults);
}

uint64_t History::find_first_required_row(Series series, uint64_t result_count, uint64_t command_bytes) const {
  const pb::SeriesRange& range = get_range(series);
  if (series == Series::kCommands) return state_.first_unresolved_batch();
  if (series == Series::kResults) {
    const uint64_t first_block = find_first_retained_row(series, std::max<uint64_t>(result_count, 1));
    const uint64_t first_batch = find_first_retained_row(Series::kCommands, command_bytes);
    if (first_batch == get_range(Series::kCommands).first()) return first_block;
    return find_last_row(first_block, range.end(), [&](uint64_t block_number) {
      return read_message<pb::ResultBlock>(series, block_number).batch_numbers(0) < first_batch;
    });
  }
  // The next seal continues the sample of the newest epoch.
  return series == Series::kEpochs && range.end() > range.first() ? range.end() - 1 : range.end();
}

void History::fill_gap_row(Series series, std::string row) {
  import_row(series, get_last_gap(get_range(series)).first(), std::move(row));
  add_gap_row(get_mutable_range(series));
  if (!lacks_request_ids()) state_.clear_next_archive_digest();
}

void History::abandon_gaps(Series series, uint64_t row_number) {
  drop_rows_before(get_mutable_range(series), std::min(row_number, get_range(series).first()));
}

bool History::has_later_result(std::string_view request_key, uint64_t block_number) const {
  const uint64_t end_block = get_range(Series::kResults).end();
  if (block_number + 1 >= end_block) return false;
  const auto row = buffer_.find_row(Table::kRequests, request_key);
  return row && decode_number(*row) > block_number && decode_number(*row) < end_block;
}

void History::index_results(uint64_t block_number, const pb::ResultBlock& block) {
  const std::string number = encode_number(block_number);
  absl::btree_set<std::string_view> principals;
  bool has_fault = false;
  for (const pb::CommandResult& result : block.results()) {
    if (!result.request_id().empty()) {
      std::string request_key = make_request_key(result.principal(), result.request_id());
      if (!has_later_result(request_key, block_number))
        buffer_.put_row(Table::kRequests, std::move(request_key), number);
    }
    principals.insert(result.principal());
    has_fault = has_fault || result.error().has_fault();
  }
  for (const std::string_view principal : principals) {
    buffer_.put_row(Table::kAuditIndex, make_principal_prefix(principal) + number, number);
  }
  if (has_fault) buffer_.put_row(Table::kAuditIndex, std::string(kFaultPrefix) + number, number);
}

// A restore skips command indexes, so the weight of the earlier blocks does not give a block's first index.
uint64_t History::find_block(CommandIndex command_index) const {
  const pb::SeriesRange& range = get_range(Series::kResults);
  return find_last_row(range.first(), range.end(), [&](uint64_t block_number) {
    return read_message<pb::ResultBlock>(Series::kResults, block_number).results(0).command_index() <= command_index;
  });
}

uint64_t History::find_first_retained_row(Series series, uint64_t retained_weight) const {
  const pb::SeriesRange& range = get_range(series);
  if (range.total_weight() <= retained_weight) return range.first();
  // The row is near the first one, and rows may be large, so an exponential search bounds the binary one.
  const uint64_t weight_offset = range.total_weight() - retained_weight;
  const auto starts_before_offset = [&](uint64_t row_number) {
    return decode_number(read_row(series, row_number)) <= weight_offset;
  };
  uint64_t end_row = range.first() + 1;
  while (end_row < range.end() && starts_before_offset(end_row)) end_row += end_row - range.first();
  return find_last_row(range.first(), std::min(end_row, range.end()), starts_before_offset);
}

// Estimates which principals have at least a quarter of the latest `result_count` results.
std::set<std::string> History::find_dominant_principals(uint64_t result_count) const {
  constexpr uint64_t kSampleCount = 16;
  std::multiset<std::string> samples;
  std::set<std::string> principals;
  for (uint64_t index = 0; index < kSampleCount; ++index) {
    const uint64_t offset = 1 + result_count * index / kSampleCount;  // From the end.
    const auto block =
        read_message<pb::ResultBlock>(Series::kResults, find_first_retained_row(Series::kResults, offset));
    const std::string& principal = block.results(static_cast<int>(offset % block.results_size())).principal();
    samples.insert(principal);
    if (samples.count(principal) * 4 >= kSampleCount) principals.insert(principal);
  }
  return principals;
}

// A flood of results must not displace the request ids that other principals may still retry.
uint64_t History::find_first_retained_block(const Retention& retention) const {
  const pb::SeriesRange& range = get_range(Series::kResults);
  const uint64_t window_start = find_first_retained_row(Series::kResults, retention.result_count);
  if (window_start == range.first()) return window_start;
  const auto get_time_ms = [this](uint64_t block_number) {
    return read_message<pb::ResultBlock>(Series::kResults, block_number).results(0).timestamp_ms();
  };
  const int64_t oldest_protected_ms =
      std::min(get_time_ms(range.end() - 1), retention.expiry_time_ms) - kResultProtectionMs;
  if (get_time_ms(window_start) < oldest_protected_ms) return window_start;

  const std::set<std::string> dominant_principals = find_dominant_principals(retention.result_count);
  const auto is_protected = [&](const pb::CommandResult& result) {
    return result.timestamp_ms() >= oldest_protected_ms && !is_built_in(result.principal()) &&
           !dominant_principals.contains(result.principal());
  };
  uint64_t block_number =
      find_first_retained_row(Series::kResults, retention.result_count + retention.protected_result_count);
  const uint64_t end_block = std::min(window_start, block_number + kMaxTrimmedBlockCount);
  while (block_number < end_block &&
         std::ranges::none_of(read_message<pb::ResultBlock>(Series::kResults, block_number).results(), is_protected)) {
    ++block_number;
  }
  return block_number;
}

uint64_t History::find_first_retained_epoch_row(const Retention& retention) const {
  const pb::SeriesRange& range = get_range(Series::kEpochs);
  const auto find_first_row = [&](uint64_t factor) {
    const auto multiply = [factor](uint64_t limit) { return std::min(limit, UINT64_MAX / factor) * factor; };
    return std::max(find_first_retained_row(Series::kEpochs, multiply(retention.epoch_bytes)),
                    range.end() - std::min(range.end(), multiply(retention.epoch_count)));
  };
  const uint64_t first_row = find_first_row(1);
  if (retention.oldest_needed_epoch > state_.epoch()) return first_row;
  const uint64_t needed_row = range.end() - std::min(range.end(), state_.epoch() + 1 - retention.oldest_needed_epoch);
  return std::min(first_row, std::max(needed_row, find_first_row(2)));
}

std::vector<pb::ResultBlock> History::read_oldest_blocks(uint64_t end_block) const {
  std::vector<pb::ResultBlock> blocks;
  const PageTimer timer = start_page_timer();
  uint64_t block_number = get_range(Series::kResults).first();
  for (int result_count = 0; block_number < end_block && result_count < kMaxArchivedResultCount;) {
    result_count += blocks.emplace_back(read_message<pb::ResultBlock>(Series::kResults, block_number++)).results_size();
    if (timer.has_expired()) break;
  }
  return blocks;
}

TrimPlan History::plan_trimming(const Retention& retention) const {
  TrimPlan plan;
  if (has_gaps()) return plan;
  const pb::SeriesRange& range = get_range(Series::kResults);
  plan.end_block = has_results_to_trim() ? trim_end_block_ : find_first_retained_block(retention);
  plan.archived_blocks = read_oldest_blocks(plan.end_block);
  plan.archive_days = retention.archive_days;
  const uint64_t first_block = range.first() + plan.archived_blocks.size();
  uint64_t first_batch = find_first_retained_row(Series::kCommands, retention.command_bytes);
  if (first_block > range.first()) {
    first_batch = std::max(first_batch, read_message<pb::ResultBlock>(Series::kResults, first_block).batch_numbers(0));
    plan.expiry_time_ms =
        std::min(read_message<pb::ResultBlock>(Series::kResults, range.end() - 1).results(0).timestamp_ms(),
                 retention.expiry_time_ms);
  }
  plan.first_rows = {std::min(first_batch, state_.first_unresolved_batch()), first_block,
                     find_first_retained_epoch_row(retention),
                     find_first_retained_row(Series::kReproducers, retention.command_bytes / 8)};
  return plan;
}

void History::apply_trim_plan(const TrimPlan& plan) {
  const uint64_t first_block = plan.first_rows.at(static_cast<size_t>(Series::kResults));
  // A snapshot may have been installed since the plan was made.
  if (has_gaps() || get_range(Series::kResults).first() + plan.archived_blocks.size() != first_block) return;
  trim_end_block_ = plan.end_block;
  if (!plan.archived_blocks.empty()) archive_.expire_results(plan.expiry_time_ms, plan.archive_days);
  for (const pb::ResultBlock& block : plan.archived_blocks) {
    for (const pb::CommandResult& result : block.results()) {
      if (result.request_id().empty() || is_built_in(result.principal())) continue;
      archive_.add_result(make_request_key(result.principal(), result.request_id()), result);
    }
  }
  buffer_.set_first_retained_block(first_block);
  for (const Series series : kAllSeries) discard_rows_before(series, plan.first_rows.at(static_cast<size_t>(series)));
}

void History::discard_rows_before(Series series, uint64_t row_number) {
  if (row_number <= get_range(series).first()) return;
  state_.mutable_series(static_cast<int>(series))->set_first(row_number);
  buffer_.add_mutation({Mutation::Kind::kDiscardRange, get_table(series), encode_number(0), encode_number(row_number)});
}

void History::release_request_ids(EpochNumber last_epoch) {
  const pb::SeriesRange& range = get_range(Series::kResults);
  for (uint64_t block_number = range.end(); block_number-- > range.first();) {
    std::string row = read_row(Series::kResults, block_number);
    auto block = parse_row<pb::ResultBlock>(std::string_view(row).substr(kNumberBytes));
    for (pb::CommandResult& result : *block.mutable_results()) {
      if (result.epoch() > last_epoch) result.clear_request_id();
    }
    row.resize(kNumberBytes);
    block.AppendToString(&row);
    buffer_.put_row(Table::kResults, encode_number(block_number), std::move(row));
    buffer_.submit_batch();
    if (block.results(0).epoch() <= last_epoch) return;
  }
  archive_.delete_results_after(last_epoch);
}

pb::PaxosEntry History::read_commands(uint64_t row_number) const {
  return read_message<pb::PaxosEntry>(Series::kCommands, row_number);
}

std::optional<pb::CommandResult> History::find_result(std::string_view request_key, ReadMode mode) const {
  auto result = find_retained_result(request_key, mode);
  if (result || request_key.empty()) return result;
  // A blocking read may use a Snapshot, after which the first results were archived and their index rows dropped.
  if (mode == ReadMode::kCacheOnly && count_archived_blocks() == 0) return result;
  result = archive_.find_result(request_key, mode);
  if (result) {
    const size_t principal_size = static_cast<uint8_t>(request_key[0]) * 256U + static_cast<uint8_t>(request_key[1]);
    result->mutable_principal()->assign(request_key.substr(2, principal_size));
    result->mutable_request_id()->assign(request_key.substr(2 + principal_size));
  }
  return result;
}

std::optional<pb::CommandResult> History::find_retained_result(std::string_view request_key, ReadMode mode) const {
  const auto row = buffer_.find_row(Table::kRequests, request_key, mode);
  if (!row) return std::nullopt;
  const uint64_t block_number = decode_number(*row);
  const pb::SeriesRange& range = get_range(Series::kResults);
  if (block_number < range.first() || block_number >= range.end()) return std::nullopt;
  auto block = read_message<pb::ResultBlock>(Series::kResults, block_number, mode);
  for (pb::CommandResult& result : *block.mutable_results()) {
    if (make_request_key(result.principal(), result.request_id()) == request_key) return std::move(result);
  }
  return std::nullopt;
}

// Returns the first retained block from `block_number` on, in the order of `request`, that can hold a match.
std::optional<uint64_t> History::seek_block(const ListRequest& request, uint64_t block_number) const {
  const pb::SeriesRange& range = get_range(Series::kResults);
  const auto keep_if_retained = [&](uint64_t number) {
    return number >= range.first() && number < range.end() ? std::optional(number) : std::nullopt;
  };
  if (!keep_if_retained(block_number)) return std::nullopt;
  if (!request.faults_only() && !request.has_principal()) return block_number;
  const std::string prefix =
      request.faults_only() ? std::string(kFaultPrefix) : make_principal_prefix(request.principal());
  const auto key = buffer_.seek_audit_key(prefix + encode_number(block_number),
                                          request.descending() ? Direction::kDescending : Direction::kAscending);
  if (!key || !key->starts_with(prefix)) return std::nullopt;
  return keep_if_retained(decode_number(std::string_view(*key).substr(prefix.size())));
}

void History::add_reproducer(const pb::ResultBlock& block, pb::CommandResult& result) const {
  const auto row = block.reproducer_rows().find(result.command_index());
  if (row == block.reproducer_rows().end() || row->second < get_range(Series::kReproducers).first()) return;
  result.mutable_error()->mutable_fault()->MergeFrom(read_message<pb::Fault>(Series::kReproducers, row->second));
}

pb::ReplicaEvent::Results History::list_results(const ListRequest& request) const {
  const uint32_t limit = request.limit() == 0 ? kMaxListedResults : std::min(request.limit(), kMaxListedResults);
  CommandIndex first_index = request.first_command_index();
  if (first_index == 0) first_index = request.descending() ? UINT64_MAX : 1;

  pb::ReplicaEvent::Results reply;
  size_t reply_bytes = 0;
  size_t scanned_count = 0;
  size_t parsed_bytes = 0;
  std::optional<uint64_t> loaded_batch;
  pb::LogPayload batch;
  const auto add_body = [&](pb::CommandResult& result, uint64_t batch_number) {
    if (batch_number < get_range(Series::kCommands).first()) return;
    if (std::exchange(loaded_batch, batch_number) != batch_number) {
      const pb::PaxosEntry entry = read_commands(batch_number);
      parsed_bytes += entry.payload().size();
      parse_row(entry.payload(), batch);
    }
    const auto position = static_cast<int>(result.command_index() - batch.commands().first_command_index());
    result.set_body(get_audit_body(batch.commands().commands(position)));
  };

  auto block_number = seek_block(request, find_block(first_index));
  const PageTimer timer = start_page_timer();
  while (block_number) {
    auto block = read_message<pb::ResultBlock>(Series::kResults, *block_number);
    for (int offset = 0; offset < block.results_size(); ++offset) {
      const int position = request.descending() ? block.results_size() - 1 - offset : offset;
      pb::CommandResult& result = *block.mutable_results(position);
      const bool is_match = matches_request(result, request, first_index);
      const bool is_full =
          std::cmp_equal(reply.results_size(), limit) || exceeds_page_limits(reply_bytes, parsed_bytes, timer);
      if ((is_match && is_full) || ++scanned_count > kMaxScannedResults) {
        reply.set_next_command_index(result.command_index());
        return reply;
      }
      if (!is_match) continue;
      add_body(result, block.batch_numbers(position));
      add_reproducer(block, result);
      reply_bytes += result.ByteSizeLong();
      *reply.add_results() = std::move(result);
    }
    block_number = seek_block(request, request.descending() ? *block_number - 1 : *block_number + 1);
  }
  return reply;
}

EpochNumber History::get_oldest_epoch() const {
  const pb::SeriesRange& range = get_range(Series::kEpochs);
  return state_.epoch() + 1 - (range.end() - range.first());
}

void History::visit_epochs(EpochNumber first_epoch, uint64_t limit,
                           const std::function<bool(const pb::StoredEpoch&)>& visitor) const {
  if (recovered_epochs_ != nullptr && first_epoch > state_.epoch()) {
    for (auto row = recovered_epochs_->find(first_epoch); row != recovered_epochs_->end() && limit > 0;
         ++row, --limit) {
      if (!visitor(row->second)) return;
    }
  }
  if (first_epoch < get_oldest_epoch() || first_epoch > state_.epoch()) return;
  const pb::SeriesRange& range = get_range(Series::kEpochs);
  const uint64_t first_row = range.first() + (first_epoch - get_oldest_epoch());
  const PageTimer timer = start_page_timer();
  pb::StoredEpoch stored;
  for (uint64_t row_number = first_row; row_number < std::min(range.end(), first_row + limit); ++row_number) {
    parse_row(std::string_view(read_row(Series::kEpochs, row_number)).substr(kNumberBytes), stored);
    if (!visitor(stored) || timer.has_expired()) return;
  }
}

pb::EncodedEpochsEvent::Epochs History::read_epochs(EpochNumber first_epoch, uint64_t limit,
                                                    SectionMask sections) const {
  pb::EncodedEpochsEvent::Epochs reply;
  reply.set_oldest_epoch(get_oldest_epoch());
  size_t read_bytes = 0;
  visit_epochs(first_epoch, std::min(limit, kMaxListedEpochs), [&](const pb::StoredEpoch& stored) {
    // A quarantined epoch has no delta, so a reader treats it as trimmed.
    if (stored.delta().empty()) {
      if (reply.deltas().empty()) reply.set_oldest_epoch(first_epoch + 1);
      return false;
    }
    read_bytes += stored.delta().size();
    reply.add_deltas(encode_sections(stored, sections));
    return read_bytes < kMaxReplyBytes;
  });
  return reply;
}

pb::EncodedEpochsEvent::Epochs History::read_previous_records(EpochNumber first_epoch, uint64_t limit,
                                                              SectionMask sections) const {
  pb::EncodedEpochsEvent::Epochs reply;
  reply.set_oldest_epoch(get_oldest_epoch());
  while (std::cmp_less(reply.previous_records_size(), kPublishedSectionCount)) reply.add_previous_records();
  size_t read_bytes = 0;
  visit_epochs(first_epoch, std::min(limit, kMaxListedEpochs), [&](const pb::StoredEpoch& stored) {
    if (stored.previous_records_size() != reply.previous_records_size()) return false;
    for (int index = 0; index < reply.previous_records_size(); ++index) {
      read_bytes += stored.previous_records(index).size();
      // Concatenated write sets merge.
      if ((sections & to_mask(static_cast<Section>(index))) != 0) {
        reply.mutable_previous_records(index)->append(stored.previous_records(index));
      }
    }
    reply.set_rewound_count(reply.rewound_count() + 1);
    return read_bytes < kMaxReplyBytes;
  });
  return reply;
}

bool History::needs_missing_rows(const pb::ReplicaRequest& request) const {
  if (request.has_get_epochs()) {
    return has_gap(Series::kEpochs) && request.get_epochs().first_epoch() < get_oldest_epoch();
  }
  if (request.has_get_result()) {
    return lacks_request_ids() &&
           !find_result(make_request_key(request.get_result().principal(), request.get_result().request_id()));
  }
  return request.has_list_results() && has_gaps();
}

std::string History::read_next_sampled_key() const {
  std::string key;
  visit_epochs(state_.epoch(), 1, [&key](const pb::StoredEpoch& stored) {
    key = stored.next_sampled_key();
    return false;
  });
  return key;
}

bool History::matches_chain_hash(uint64_t block_count, std::string_view chain_hash) const {
  return block_count == 0 || !contains_row(get_range(Series::kResults), block_count - 1) ||
         read_chain_hash(block_count) == chain_hash;
}

std::string History::read_chain_hash(uint64_t block_count) const {
  return read_message<pb::ResultBlock>(Series::kResults, block_count - 1).chain_hash();
}

}  // namespace clustermap::store
