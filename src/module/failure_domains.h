#pragma once

#include <map>
#include <string>

#include "map/record_codec.h"

namespace clustermap::module {

// Caches its results, so it is valid until the next write.
class DomainCounter {
 public:
  // Counts the failure domains in which `pool` has an active daemon, up to its size.
  size_t count_domains(const fb::Pool& pool);

 private:
  std::map<std::tuple<std::string, fb::FailureDomain, uint32_t>, size_t> counts_;
};

// True if the host or the rack of `daemon` has an active daemon for a pool of `device_class`, which is either
// the class of `daemon` or empty.
bool has_active_peer(const fb::Daemon& daemon, fb::FailureDomain type, std::string_view device_class);
// Describes a pool that has only `domain_count` failure domains.
std::string describe_shortage(const fb::Pool& pool, size_t domain_count);

}  // namespace clustermap::module
