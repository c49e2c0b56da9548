#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "base/record_reader.h"
#include "base/result.h"

// Features are the additions to the map that an older subscriber would misread. Subscribers and relays declare those
// that they know, and a key names each one that the map requires, so the replica needs no map code to compare them.
namespace clustermap {

// The numbers are those of the bits in a FeatureMask, and never change.
enum class Feature : uint8_t {
  kActingSets,
  kGradualSplits,
  kClientAssignment,
  kTombstones,
  kPlacementV2,
  kLocationFences,
  kNamespaces,
  kInstanceKeys,
  kEpochProofs  // The subscriber keeps and forwards the proof of each epoch, so no claim without one needs to count.
};
inline constexpr std::array<std::string_view, 9> kFeatureNames = {"acting_sets", "gradual_splits", "client_assignment",
                                                                  "tombstones",  "placement_v2",   "location_fences",
                                                                  "namespaces",  "instance_keys",  "epoch_proofs"};

using FeatureMask = uint64_t;
inline constexpr FeatureMask kSupportedFeatures = (FeatureMask{1} << kFeatureNames.size()) - 1;
// Those of release 0.2, which is the first with agents. Every agent, attached library and relay of a rack has them.
inline constexpr FeatureMask kBaselineFeatures = 0b111;
// The library alone cannot enforce these, so a daemon boots with one only if its program has enabled it.
inline constexpr FeatureMask kApplicationFeatures = FeatureMask{1} << static_cast<int>(Feature::kNamespaces);

inline constexpr std::string_view kFeaturePrefix = "t/feature/";

constexpr FeatureMask to_mask(Feature feature) { return FeatureMask{1} << static_cast<int>(feature); }
constexpr std::string_view get_name(Feature feature) { return kFeatureNames[static_cast<size_t>(feature)]; }
inline std::string make_feature_key(Feature feature) { return std::string(kFeaturePrefix).append(get_name(feature)); }

inline bool is_feature_required(const RecordReader& records, Feature feature) {
  return records.find_record(make_feature_key(feature)).has_value();
}

// Returns the name of a feature that `records` require and `features` lacks, or an empty string.
inline std::string find_missing_feature(const RecordReader& records, FeatureMask features) {
  std::string missing_name;
  records.scan_records(kFeaturePrefix, {}, [&](std::string_view key, std::string_view) {
    const std::string_view name = key.substr(kFeaturePrefix.size());
    const auto feature = static_cast<Feature>(std::ranges::find(kFeatureNames, name) - kFeatureNames.begin());
    if ((features & kSupportedFeatures & to_mask(feature)) == 0) missing_name = name;
    return missing_name.empty();
  });
  return missing_name;
}

// Returns `unsupported_version` if `records` require a feature that `features`, those of `description`, lack.
inline Status check_features(const RecordReader& records, FeatureMask features, std::string_view description) {
  const std::string name = find_missing_feature(records, features);
  if (name.empty()) return {};
  return Error{ErrorCode::kUnsupportedVersion,
               ("the map requires the feature " + name + ", which ").append(description) + " lacks; upgrade it"};
}

}  // namespace clustermap
