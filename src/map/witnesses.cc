#include "map/witnesses.h"

namespace clustermap::map {

WitnessSet::WitnessSet(const RecordReader& records) : record_(find_decoded<fb::WitnessSet>(records, kWitnessSetKey)) {
  if (get_count() > kMaxWitnessCount) record_ = nullptr;
}

WitnessMask WitnessSet::get_mask(const fb::Daemon& daemon) const {
  WitnessMask mask = 0;
  for (size_t index = 0; index < get_count(); ++index) {
    const std::string_view scope = get_scope(index);
    const auto has_name = [scope](std::string_view prefix, const flatbuffers::String* name) {
      return scope.starts_with(prefix) && scope.substr(prefix.size()) == to_view(name);
    };
    if (has_name(kRackScopePrefix, daemon.rack()) || has_name(kHostScopePrefix, daemon.host()))
      mask |= WitnessMask{1} << index;
  }
  return mask;
}

}  // namespace clustermap::map
