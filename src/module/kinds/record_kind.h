#pragma once

#include <span>

#include "module/indexes.h"
#include "module/queries/query.h"

// Returns a violation that quotes `condition` unless it holds.
#define REQUIRE(condition)                               \
  do {                                                   \
    if (!(condition)) return make_violation(#condition); \
  } while (false)

// What the module knows about each kind of record. map/record_json.cc declares the fields of its item.
namespace clustermap::module {

using map::to_view;

inline Error make_violation(std::string_view condition) { return make_error(kInvalidMap, "", "expected ", condition); }

template <typename Table>
struct RecordRules {
  std::string_view prefix;
  // The invariant of `record`, and of the records that depend on the fields in which it differs from `previous`, which
  // may be null.
  Status (*check_record)(const HostRecords&, std::string_view key, const Table& record, const Table* previous);
  Status (*check_deletion)(const HostRecords&, const Table& previous) = nullptr;
  // May omit the keys that `other`, if it is not null, has too.
  void (*append_index_keys)(std::vector<std::string>& keys, const Table& record, const Table* other) = nullptr;
  // Needs `append_index_keys`.
  void (*add_to_totals)(fb::TotalsT&, const Table& record, int sign) = nullptr;
  // A route whose path ends with '/' returns one item, and any other a page of them.
  std::span<const Route> routes;
};

// RecordRules on encoded values. A malformed previous value counts as absent.
struct RecordKind {
  std::string_view prefix;
  Status (*check_change)(const HostRecords&, std::string_view key, OptionalValue previous_value, OptionalValue value);
  DerivedChange (*derive_change)(OptionalValue previous_value, OptionalValue value);
  std::span<const Route> routes;
};

template <typename Table>
const Table* decode_value(OptionalValue value) {
  return value ? map::decode_record<Table>(*value) : nullptr;
}

template <typename Table, const RecordRules<Table>& kRules>
consteval RecordKind make_record_kind() {
  const auto check_change = [](const HostRecords& records, std::string_view key, OptionalValue previous_value,
                               OptionalValue value) -> Status {
    const Table* previous = decode_value<Table>(previous_value);
    if (!value)
      return previous != nullptr && kRules.check_deletion != nullptr ? kRules.check_deletion(records, *previous)
                                                                     : Status();
    const Table* record = decode_value<Table>(value);
    if (record == nullptr) return make_violation("a decodable value");
    return kRules.check_record(records, key, *record, previous);
  };
  const auto derive_change = [](OptionalValue previous_value, OptionalValue value) {
    DerivedChange change;
    if (kRules.append_index_keys == nullptr) return change;
    const Table* previous = decode_value<Table>(previous_value);
    const Table* current = decode_value<Table>(value);
    const auto add_record = [&change](std::vector<std::string>& keys, const Table* record, const Table* other,
                                      int sign) {
      if (record == nullptr) return;
      kRules.append_index_keys(keys, *record, other);
      if (kRules.add_to_totals != nullptr) kRules.add_to_totals(change.totals, *record, sign);
    };
    add_record(change.removed_keys, previous, current, -1);
    add_record(change.added_keys, current, previous, 1);
    return change;
  };
  return {kRules.prefix, check_change, derive_change, kRules.routes};
}

extern const RecordKind kCapacityThresholdsKind, kDaemonKind, kDaemonSourceKind, kPoolKind, kOverrideKind, kClientKind,
    kBlocklistKind, kFlagKind, kAttributeKind, kMemberKind, kRelayKind, kAgentKind, kRevocationKind, kOwnerKind,
    kTokenKind, kActingGroupKind, kAliveGroupKind, kWitnessKind, kFeatureKind, kTombstoneKind, kImportKind,
    kPoolCleanupKind, kRackKind, kNamespaceKind, kLocationFenceKind, kSnapshotCounterKind, kRemovedSnapshotKind;

inline constexpr const RecordKind* kRecordKinds[] = {
    &kDaemonKind,        &kClientKind,          &kNamespaceKind,
    &kBlocklistKind,     &kOverrideKind,        &kPoolKind,
    &kFlagKind,          &kAttributeKind,       &kMemberKind,
    &kRelayKind,         &kDaemonSourceKind,    &kAgentKind,
    &kRevocationKind,    &kOwnerKind,           &kTokenKind,
    &kActingGroupKind,   &kAliveGroupKind,      &kFeatureKind,
    &kWitnessKind,       &kTombstoneKind,       &kImportKind,
    &kRackKind,          &kPoolCleanupKind,     &kCapacityThresholdsKind,
    &kLocationFenceKind, &kSnapshotCounterKind, &kRemovedSnapshotKind,
};

// Returns null for a key of no known kind.
inline const RecordKind* find_record_kind(std::string_view key) {
  for (const RecordKind* kind : kRecordKinds) {
    if (key.starts_with(kind->prefix)) return kind;
  }
  return nullptr;
}

}  // namespace clustermap::module
