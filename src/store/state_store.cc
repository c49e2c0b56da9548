#include "store/state_store.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/generation.h"
#include "base/record_format.h"
#include "protocol/quarantine.h"
#include "records/epoch_proof.h"
#include "store/rewind.h"

namespace clustermap::store {
namespace {

constexpr const char* kStateKey = "replicated_state";
// The mutations for a smaller snapshot take little memory, and need only one sync.
constexpr uint64_t kMaxCopiedRecordBytes = 4 << 20;

bool is_published(const pb::Write& write) { return contains_key(kPublishedSections, write.key()); }

std::string make_unsealed_key(uint64_t row_number) { return "unsealed/" + encode_number(row_number); }

}  // namespace

StateStore::StateStore(WriteBuffer& buffer) : buffer_(buffer), history_(buffer, state_) {
  parse_row(buffer_.find_row(Table::kState, kStateKey).value_or(""), state_);
  while (std::cmp_less(state_.series_size(), kAllSeries.size())) state_.add_series();
  if (const auto row = buffer_.find_row(Table::kState, kFormatVersionKey)) stored_format_version_ = decode_number(*row);
  load_sealed_records();
  installed_records_.replace_records(sealed_.records);
  while (const auto row = buffer_.find_row(Table::kState, make_unsealed_key(unsealed_row_count_))) {
    install_writes(parse_row<pb::WriteSet>(*row));
    ++unsealed_row_count_;
  }
  stored_unsealed_bytes_ = unsealed_writes_.size();
}

void StateStore::load_sealed_records() {
  sealed_ = {state_.epoch(), state_.hash(), state_.parent_hash(), kAllSections, {}, {}};
  buffer_.get_database().scan_rows(Table::kRecords, {}, Direction::kAscending,
                                   [&](std::string_view key, std::string_view value) {
                                     sealed_.records.put_record(key, value);
                                     return true;
                                   });
  sealed_.digests = get_published_digests(sealed_.records);
  sealed_.proof = compute_epoch_proof(sealed_.records, sealed_.epoch, sealed_.hash);
  if (sealed_.epoch > 0 && (compute_epoch_hash(sealed_.epoch, sealed_.digests) != sealed_.hash ||
                            to_view(sealed_.records.get_section_digest(Section::kSystem)) != state_.system_digest())) {
    throw CorruptionError(fmt::format("the stored records do not match the hash of epoch {}", sealed_.epoch));
  }
}

void StateStore::load_next_sampled_key() {
  if (!next_sampled_key_) next_sampled_key_ = history_.read_next_sampled_key();
}

void StateStore::install_writes(const pb::WriteSet& write_set) {
  for (const pb::Write& write : write_set.writes()) installed_records_.add_write(write);
  has_unsealed_published_writes_ =
      has_unsealed_published_writes_ || std::ranges::any_of(write_set.writes(), is_published);
  write_set.AppendToString(&unsealed_writes_);
}

pb::StateUpdate StateStore::seal_writes() {
  pb::StateUpdate update;
  pb::EpochDelta delta;
  for (pb::Write& write : installed_records_.take_writes()) {
    write_record(write.key(), get_written_value(write));
    (is_published(write) ? delta.add_writes() : update.add_system_writes())->Swap(&write);
  }
  const RecordSet previous_records = std::exchange(sealed_.records, get_installed_records());
  CHECK_INVARIANT(has_unsealed_published_writes_ || delta.writes().empty());
  if (has_unsealed_published_writes_) {
    load_next_sampled_key();
    sealed_.epoch = state_.epoch() + 1;
    sealed_.digests = get_published_digests(sealed_.records);
    sealed_.parent_hash = std::exchange(sealed_.hash, compute_epoch_hash(sealed_.epoch, sealed_.digests));
    const auto set_epoch_fields = [&](auto& message) {
      message.set_epoch(sealed_.epoch);
      message.set_hash(sealed_.hash);
      message.set_parent_hash(sealed_.parent_hash);
    };
    set_epoch_fields(state_);
    set_epoch_fields(delta);
    sealed_.proof = compute_epoch_proof(sealed_.records, sealed_.epoch, sealed_.hash);
    delta.set_proof(sealed_.proof);
    pb::StoredEpoch stored;
    auto encoded = try_serialize_epoch(delta);
    if (encoded) stored.mutable_delta()->swap(*encoded);
    for (const Digest& digest : sealed_.digests) stored.add_digests(digest.data(), digest.size());
    pb::StoredEpoch rewind;
    if (encoded) {
      add_previous_records(rewind, delta.writes(), previous_records, sealed_.records, *next_sampled_key_);
      *update.mutable_delta() = std::move(delta);
    }
    next_sampled_key_ = rewind.next_sampled_key();
    history_.append_epoch(std::move(stored), rewind);
  }
  CHECK_INVARIANT(sealed_.epoch == state_.epoch() && sealed_.hash == state_.hash());
  state_.set_system_digest(std::string(to_view(sealed_.records.get_section_digest(Section::kSystem))));
  state_.set_seal_count(state_.seal_count() + 1);
  clear_unsealed_writes();
  return update;
}

void StateStore::seal_writes_after_gap(EpochNumber epoch) {
  CHECK_INVARIANT(epoch > state_.epoch());
  state_.set_epoch(epoch - 1);
  has_unsealed_published_writes_ = true;
  // No other member of the new generation could supply the missing rows.
  for (const Series series : kAllSeries) history_.abandon_gaps(series);
  state_.clear_next_archive_digest();
  history_.discard_rows_before(Series::kEpochs, history_.get_range(Series::kEpochs).end());
  seal_writes();
}

void StateStore::write_record(std::string key, std::optional<std::string_view> value) {
  buffer_.add_mutation({value ? Mutation::Kind::kPut : Mutation::Kind::kDelete, Table::kRecords, std::move(key),
                        std::string(value.value_or(""))});
}

void StateStore::write_records(const RecordSet& records) {
  if (sealed_.records.get_byte_count() + records.get_byte_count() > kMaxCopiedRecordBytes)
    return buffer_.replace_records(records);
  sealed_.records.scan_records({}, {}, [&](std::string_view key, std::string_view) {
    if (!records.find_record(key)) write_record(std::string(key), std::nullopt);
    return true;
  });
  records.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
    if (sealed_.records.find_record(key) != value) write_record(std::string(key), value);
    return true;
  });
}

void StateStore::clear_unsealed_writes() {
  unsealed_writes_.clear();
  has_unsealed_published_writes_ = false;
  stored_unsealed_bytes_ = 0;
  while (unsealed_row_count_ > 0) {
    buffer_.add_mutation({Mutation::Kind::kDelete, Table::kState, make_unsealed_key(--unsealed_row_count_), {}});
  }
}

void StateStore::write_state() {
  CHECK_INVARIANT(stored_unsealed_bytes_ <= unsealed_writes_.size() &&
                  (stored_unsealed_bytes_ > 0) == (unsealed_row_count_ > 0));
  if (stored_unsealed_bytes_ < unsealed_writes_.size()) {
    buffer_.put_row(Table::kState, make_unsealed_key(unsealed_row_count_++),
                    unsealed_writes_.substr(stored_unsealed_bytes_));
    stored_unsealed_bytes_ = unsealed_writes_.size();
  }
  const uint64_t format_version = has_record_format_6(sealed_.records) ? kRecordFormat6Version
                                  : has_generation(sealed_.records)    ? kGenerationFormatVersion
                                  : history_.has_gaps()                ? kGapFormatVersion
                                                                       : kFormatVersion;
  if (std::exchange(stored_format_version_, format_version) != format_version)
    buffer_.put_row(Table::kState, kFormatVersionKey, encode_number(format_version));
  buffer_.put_row(Table::kState, kStateKey, state_.SerializeAsString());
  buffer_.set_counters(get_counters());
}

StateSnapshot StateStore::take_snapshot() const { return {state_, sealed_, parse_row<pb::WriteSet>(unsealed_writes_)}; }

bool StateStore::try_record_import_origin(uint32_t restored_pool_id) {
  // Release 0.5 uses the same row, so a download may continue across an upgrade or a rollback.
  constexpr const char* kImportOriginKey = "import_origin";
  const std::string origin = encode_number(restored_pool_id);
  if (!import_origin_) import_origin_ = buffer_.find_row(Table::kState, kImportOriginKey);
  if (!import_origin_) buffer_.put_row(Table::kState, kImportOriginKey, import_origin_.emplace(origin));
  return import_origin_ == origin;
}

void StateStore::install_snapshot(StateSnapshot snapshot) {
  CHECK_INVARIANT(snapshot.sealed.epoch == snapshot.state.epoch() && snapshot.state.epoch() >= state_.epoch() &&
                  snapshot.state.installed_command_index() >= state_.installed_command_index());
  write_records(snapshot.sealed.records);
  // This store may have trimmed rows since the transfer began.
  for (int index = 0; index < state_.series_size(); ++index) {
    drop_rows_before(*snapshot.state.mutable_series(index), get_oldest_row(state_.series(index)));
  }
  clear_unsealed_writes();
  state_ = std::move(snapshot.state);
  sealed_ = std::move(snapshot.sealed);
  sealed_.proof = compute_epoch_proof(sealed_.records, sealed_.epoch, sealed_.hash);
  next_sampled_key_.reset();
  installed_records_.replace_records(sealed_.records);
  install_writes(snapshot.unsealed_writes);
}

EpochNumber read_stored_epoch(const Database& database) {
  return parse_row<pb::ReplicatedState>(database.find_row(Table::kState, kStateKey).value_or("")).epoch();
}

}  // namespace clustermap::store
