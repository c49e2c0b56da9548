#pragma once

#include <array>

#include "map/keys.h"
#include "map/racks.h"
#include "map/record_codec.h"

namespace clustermap::map {

// Lets the leader run the balancer, while no flag of kBalancerStopFlags is set. Its only scope is the cluster.
inline constexpr std::string_view kAutoBalanceFlag = "autobalance";
inline constexpr std::array<std::string_view, 3> kBalancerStopFlags = {"pause", "nobackfill", "norecover"};

// From this `recent_down_count` on, the controller delays the boot of a daemon.
inline constexpr uint32_t kFlapCountThreshold = 3;

// Whether `flag` is set for the cluster, for `host`, for `rack` or for the site of `rack`.
inline bool is_flag_set(const RecordReader& records, std::string_view flag, std::string_view host,
                        std::string_view rack) {
  const std::string_view site = find_rack_site(records, rack);
  return records.find_record(make_flag_key(flag, "cluster")) ||
         (!site.empty() && records.find_record(make_flag_key(flag, "site:").append(site))) ||
         records.find_record(make_flag_key(flag, "rack:").append(rack)) ||
         records.find_record(make_flag_key(flag, "host:").append(host));
}

}  // namespace clustermap::map
