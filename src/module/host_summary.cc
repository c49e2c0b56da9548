#include "module/host_summary.h"

#include <algorithm>

#include "map/racks.h"
#include "module/errors.h"
#include "module/indexes.h"

namespace clustermap::module {
namespace {

std::string make_summary_prefix(const fb::Daemon& daemon) {
  return concatenate_text(kHostSummaryPrefix, map::to_view(daemon.rack()), "/", map::to_view(daemon.host()), "/");
}

std::string make_summary_key(const fb::Daemon& daemon) {
  return make_summary_prefix(daemon).append(map::to_view(daemon.device_class()));
}

// `sign` is 1 to add the daemon and -1 to subtract it.
void add_to_summary(fb::HostSummaryT& summary, const fb::Daemon& daemon, int sign) {
  summary.weight += sign * daemon.weight();
  summary.daemon_count += sign;
  if (daemon.up()) summary.up_count += sign;
  if (daemon.is_in()) summary.in_count += sign;
}

fb::HostSummaryT read_summary(const RecordReader& records, std::string_view key) {
  const auto* record = map::find_decoded<fb::HostSummary>(records, key);
  return record == nullptr ? fb::HostSummaryT() : map::unpack_record(*record);
}

// The daemons that are not null must have one location.
void replace_in_summary(Transaction& transaction, const fb::Daemon* previous, const fb::Daemon* current) {
  if (previous == nullptr && current == nullptr) return;
  const std::string key = make_summary_key(current == nullptr ? *previous : *current);
  fb::HostSummaryT summary = read_summary(transaction, key);
  if (previous != nullptr) add_to_summary(summary, *previous, -1);
  if (current != nullptr) add_to_summary(summary, *current, 1);
  summary.version = transaction.get_header().command_index;
  transaction.send_write(key, summary.daemon_count == 0 ? std::nullopt : OptionalValue(map::encode_record(summary)));
}

}  // namespace

HostSummaryKey parse_summary_key(std::string_view key) {
  key.remove_prefix(kHostSummaryPrefix.size());
  const size_t host_offset = key.find('/') + 1;
  const size_t class_offset = key.rfind('/') + 1;
  return {key.substr(0, host_offset - 1), key.substr(host_offset, class_offset - host_offset - 1),
          key.substr(class_offset)};
}

void add_summary(fb::HostSummaryT& sum, const fb::HostSummaryT& summand) {
  sum.version = std::max(sum.version, summand.version);
  sum.weight += summand.weight;
  sum.daemon_count += summand.daemon_count;
  sum.up_count += summand.up_count;
  sum.in_count += summand.in_count;
}

uint64_t read_host_version(const RecordReader& records, const fb::Daemon& daemon) {
  uint64_t version = 0;
  records.scan_records(make_summary_prefix(daemon), {}, [&version](std::string_view, std::string_view value) {
    if (const auto* summary = map::decode_record<fb::HostSummary>(value))
      version = std::max(version, summary->version());
    return true;
  });
  return version;
}

RackCount count_racks(const RecordReader& records, const fb::PoolT& pool, size_t max_read_count) {
  const std::string_view device_class = pool.device_class;
  std::map<std::string, size_t> site_rack_counts;
  const auto try_add_rack = [&](std::string_view rack) {
    if (pool.sites.empty() && pool.copies_per_site == 0) return true;
    const std::string site(map::find_rack_site(records, rack));
    return !site.empty() && (pool.sites.empty() || std::ranges::count(pool.sites, site) > 0) &&
           (pool.copies_per_site == 0 || ++site_rack_counts[site] <= pool.copies_per_site);
  };
  RackCount count;
  for (auto key = HostRecords::seek_key(kHostSummaryPrefix);
       key && count.rack_count < pool.size && count.read_count < max_read_count; ++count.read_count) {
    const HostSummaryKey names = parse_summary_key(*key);
    const bool is_match =
        (device_class.empty() || names.device_class == device_class) && read_summary(records, *key).weight > 0;
    count.rack_count += is_match && try_add_rack(names.rack) ? 1 : 0;
    // '0' follows '/', so a match skips the rest of its rack.
    key = HostRecords::seek_key(kHostSummaryPrefix,
                                is_match ? concatenate_text(kHostSummaryPrefix, names.rack, "0") : *key + '\0');
  }
  return count;
}

void update_host_summaries(Transaction& transaction, const fb::Daemon* previous, const fb::Daemon* current) {
  if (previous != nullptr && current != nullptr && has_same_location(*previous, *current, /*compares_site=*/false)) {
    replace_in_summary(transaction, previous, current);
  } else {
    replace_in_summary(transaction, previous, nullptr);
    replace_in_summary(transaction, nullptr, current);
  }
}

void clear_host_summary(Transaction& transaction, std::string_view key) {
  fb::HostSummaryT summary;
  summary.version = read_summary(transaction, key).version;
  transaction.send_write(key, map::encode_record(summary));
}

void restore_host_summary(Transaction& transaction, const fb::Daemon* daemon) {
  if (daemon == nullptr) return;
  const std::string key = make_summary_key(*daemon);
  fb::HostSummaryT summary = read_summary(transaction, key);
  add_to_summary(summary, *daemon, 1);
  summary.version = std::max(summary.version, daemon->version());
  transaction.send_write(key, map::encode_record(summary));
}

}  // namespace clustermap::module
