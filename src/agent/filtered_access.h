#pragma once

#include "agent/reader_set.h"

// What an agent can decide about a reader by a map that may be filtered.
namespace clustermap::agent {

// A daemon always does, so that its epochs wait for no round.
bool takes_whole_map(const feed::Identity& identity, SectionMask sections);
// Whether `state` is filtered, and entitles `reader` to the whole map.
bool awaits_whole_map(const EpochState& state, const Reader& reader, std::string_view host);
// Whether `state` lacks records that decide the access of `reader`, or that it takes.
bool awaits_records(const EpochState& state, const Reader& reader, std::string_view host);

// authorize_reader(), limited to the sections that `state` has. Returns `unavailable` if `state` lacks the records of
// the reader's client, or if it is filtered and a reader of `held_sections` takes the whole map.
Result<SectionMask> authorize_reader(const EpochState& state, const Reader& reader, std::string_view host,
                                     SectionMask held_sections);

}  // namespace clustermap::agent
