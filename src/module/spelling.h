#pragma once

#include <optional>
#include <string>
#include <vector>

#include "map/record_codec.h"

// An index of the names of hosts, racks, sites and device classes without regard to case or a final period.
namespace clustermap::module {

// Appends the index keys of the names that `daemon` has and `other`, which may be null, has not.
void append_spelling_keys(std::vector<std::string>& keys, const fb::Daemon& daemon, const fb::Daemon* other);
// Whether a daemon has exactly this `name`. `kind` is as below.
bool is_name_in_use(std::string_view kind, std::string_view name);
// If no daemon has `name`, returns a name in use that differs from it only in that way.
// `kind` is "host", "rack", "site" or "device_class".
std::optional<std::string> find_other_spelling(std::string_view kind, std::string_view name);

}  // namespace clustermap::module
