#include "map/tombstones.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords&, std::string_view key, const fb::Tombstone& tombstone, const fb::Tombstone*) {
  REQUIRE(key == map::make_tombstone_key(tombstone.id()) && tombstone.disks()->size() > 0);
  for (const fb::RetiredDisk* disk : *tombstone.disks()) REQUIRE(disk->daemon()->id() == tombstone.id());
  return {};
}

Status read_tombstone(const Query& query) {
  return read_record(query, map::make_tombstone_key(query.parameters.get_number("id")), "tombstone", "id");
}

constexpr Field kTombstoneParameters[] = {{"id", kDaemonId, "The daemon id"}};
constexpr Route kTombstoneRoutes[] = {
    {"/v1/tombstones", "List the disks of replaced and removed daemons that must not be erased yet", kPageParameters,
     list_all_records<map::kTombstonePrefix>},
    {"/v1/tombstones/", "Show the unreleased disks of a daemon", kTombstoneParameters, read_tombstone},
};
constexpr RecordRules<fb::Tombstone> kTombstoneRules{
    .prefix = map::kTombstonePrefix, .check_record = check_record, .routes = kTombstoneRoutes};

}  // namespace

const RecordKind kTombstoneKind = make_record_kind<fb::Tombstone, kTombstoneRules>();

}  // namespace clustermap::module
