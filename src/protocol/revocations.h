#pragma once

#include "base/revocation.h"
#include "protocol/epoch.pb.h"
#include "records/epoch_state.h"

namespace clustermap {

// Whether a subscriber with `sections` lacks the records that revoke certificates.
inline bool lacks_revocations(SectionMask sections) { return (sections & to_mask(Section::kTopology)) == 0; }

inline pb::Revocations encode_revocations(const EpochState& state) {
  pb::Revocations revocations;
  revocations.set_epoch(state.epoch);
  state.records.scan_records(kRevocationPrefix, {}, [&](std::string_view key, std::string_view /*value*/) {
    revocations.add_subjects(std::string(key.substr(kRevocationPrefix.size())));
    return true;
  });
  return revocations;
}

// Returns records with the keys of the revocations. Their values are not those of the map.
inline RecordSet decode_revocations(const pb::Revocations& revocations) {
  RecordSet records;
  for (const std::string& subject : revocations.subjects()) records.put_record(make_revocation_key(subject), "revoked");
  return records;
}

}  // namespace clustermap
