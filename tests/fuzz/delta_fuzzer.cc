// Input: an EpochDelta. It must either change nothing, or give the records that its hash names.
#include "fuzz/fuzz_support.h"
#include "module_support/command_generator.h"
#include "protocol/epoch_codec.h"

namespace clustermap::fuzz {
namespace {

const module_support::TestMap& get_initial_map() {
  static const auto map = module_support::make_small_map();
  return map;
}

}  // namespace

std::string generate_valid_input(uint32_t seed) {
  auto map = get_initial_map();
  pb::EpochDelta delta;
  *delta.mutable_writes() = map.run_operation(abi::Operation::kApply, module_support::generate_command(seed)).writes();
  const SectionDigests digests = get_published_digests(map.records);
  delta.set_epoch(1);
  delta.set_hash(compute_epoch_hash(1, digests));
  return filter_delta(delta, digests, seed & kPublishedSections).SerializeAsString();
}

void test_input(std::string_view input) {
  const std::optional<Delta> delta = Delta::parse_bytes(input);
  if (!delta) return;
  const RecordSet& records = get_initial_map().records;
  for (const SectionMask sections : {kPublishedSections, to_mask(Section::kPools)}) {
    EpochState state{.sections = sections, .records = records};
    if (!apply_delta(state, *delta)) {
      require_condition(state.epoch == 0 && get_published_digests(state.records) == get_published_digests(records));
      continue;
    }
    require_condition(state.epoch == 1 && compute_epoch_hash(1, state.digests) == delta->get_hash());
    for (const Section section : {Section::kTopology, Section::kPools, Section::kAccess}) {
      const bool is_held = (sections & to_mask(section)) != 0;
      require_condition(!is_held ||
                        state.records.get_section_digest(section) == state.digests[static_cast<size_t>(section)]);
    }
  }
}

}  // namespace clustermap::fuzz
