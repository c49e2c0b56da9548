#include "map/witnesses.h"

#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

// A witness may name daemons that have since been removed or moved, so no other record depends on this one.
Status check_record(const HostRecords&, std::string_view key, const fb::WitnessSet& set, const fb::WitnessSet*) {
  REQUIRE(key == map::kWitnessSetKey && set.sequence() > 0);
  REQUIRE(set.witnesses()->size() >= map::kMinWitnessCount && set.witnesses()->size() <= map::kMaxWitnessCount);
  for (const fb::Witness* witness : *set.witnesses()) REQUIRE(witness->daemons()->size() <= map::kMaxDaemonsPerWitness);
  return {};
}

constexpr Route kWitnessRoutes[] = {{"/v1/witnesses", "List the witnesses of failure reports, as at most one item",
                                     kPageParameters, list_all_records<map::kWitnessPrefix>}};
constexpr RecordRules<fb::WitnessSet> kWitnessRules{
    .prefix = map::kWitnessPrefix, .check_record = check_record, .routes = kWitnessRoutes};

}  // namespace

const RecordKind kWitnessKind = make_record_kind<fb::WitnessSet, kWitnessRules>();

}  // namespace clustermap::module
