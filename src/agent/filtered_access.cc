#include "agent/filtered_access.h"

#include <fmt/format.h>

#include "map/keys.h"

namespace clustermap::agent {
namespace {

// No map has a client with an invalid name.
bool lacks_client_records(const EpochState& state, const feed::Identity& identity) {
  return state.interest && !identity.is_daemon() && !state.interest->contains_client(identity.name) &&
         map::is_valid_name(identity.name);
}

}  // namespace

bool takes_whole_map(const feed::Identity& identity, SectionMask sections) {
  return identity.is_daemon() || (sections & ~kFilteredSections) != 0;
}

bool awaits_whole_map(const EpochState& state, const Reader& reader, std::string_view host) {
  if (!state.interest || lacks_client_records(state, reader.identity)) return false;
  const Result<SectionMask> sections = authorize_reader(state.records, reader, host);
  return sections && takes_whole_map(reader.identity, *sections);
}

bool awaits_records(const EpochState& state, const Reader& reader, std::string_view host) {
  return lacks_client_records(state, reader.identity) || awaits_whole_map(state, reader, host);
}

Result<SectionMask> authorize_reader(const EpochState& state, const Reader& reader, std::string_view host,
                                     SectionMask held_sections) {
  const auto make_error = [&](std::string_view records) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the agent has not fetched {} for {}", records, feed::describe_identity(reader.identity))};
  };
  if (lacks_client_records(state, reader.identity)) return make_error("the access records");
  Result<SectionMask> sections = authorize_reader(state.records, reader, host);
  if (!sections || !state.interest) return sections;
  const SectionMask available_sections = *sections & kFilteredSections;
  if (available_sections == 0 || takes_whole_map(reader.identity, *sections & held_sections))
    return make_error("the whole map");
  return available_sections;
}

}  // namespace clustermap::agent
