#include "feed/publisher/range_source.h"

#include <algorithm>

#include "map/keys.h"

namespace clustermap::feed {
namespace {

// Beyond this, a downstream is sent all of its client records instead.
constexpr size_t kMaxChangedKeyCount = 1024;
// A larger range would approach the limit of a frame, and a snapshot is sent in chunks.
constexpr size_t kMaxRangeBytes = 16 << 20;

RecordReader::Visitor make_digest_visitor(Digest& sum) {
  return [&sum](std::string_view key, std::string_view value) {
    accumulate_digest(sum, compute_record_digest(key, value), 1);
    return true;
  };
}

}  // namespace

void RangeSource::set_filter(Downstream& downstream, InterestPtr interest) {
  remove_filter(downstream);
  downstream.filter = std::make_unique<DownstreamFilter>(DownstreamFilter{.interest = std::move(interest)});
  if (!downstream.filter->interest) return;
  update_addresses(downstream);
  filtered_downstreams_.emplace(downstream.id, &downstream);
  for (const std::string& name : downstream.filter->interest->get_client_names())
    client_index_.emplace(name, downstream.id);
}

void RangeSource::remove_filter(Downstream& downstream) {
  if (filtered_downstreams_.erase(downstream.id) > 0) {
    for (const std::string& name : downstream.filter->interest->get_client_names())
      client_index_.erase({name, downstream.id});
  }
  downstream.filter.reset();
}

void RangeSource::update_addresses(Downstream& downstream) {
  std::vector<map::IpAddress>& addresses = downstream.filter->addresses = {downstream.identity.address.ip};
  for (const auto& [id, session] : downstream.sessions) {
    if (std::ranges::count(addresses, session.identity.address.ip) == 0)
      addresses.push_back(session.identity.address.ip);
  }
}

void RangeSource::handle_snapshot() {
  const EpochState& state = context_.upstream.get_state();
  log_.reset_to_epoch(state.epoch, state.hash);
  common_digest_.reset();
  common_changes_.clear();
  common_change_bytes_ = 0;
  for (const auto& [id, downstream] : filtered_downstreams_) downstream->filter->needs_all_client_records = true;
}

std::set<DownstreamId> RangeSource::handle_delta(const pb::EpochDelta& delta, const RecordSet& previous_records) {
  log_.append_delta(delta, previous_records);
  common_changes_.clear();
  common_change_bytes_ = 0;
  std::set<DownstreamId> urgent_ids;
  for (const pb::Write& write : delta.writes()) {
    const std::string& key = write.key();
    if (get_section(key) != Section::kAccess) continue;
    if (const std::optional<std::string_view> name = find_client_name(key)) {
      for (auto entry = client_index_.lower_bound({*name, 0}); entry != client_index_.end() && entry->first == *name;
           ++entry) {
        DownstreamFilter& filter = *filtered_downstreams_.at(entry->second)->filter;
        filter.needs_all_client_records |= filter.changed_keys.size() >= kMaxChangedKeyCount;
        if (!filter.needs_all_client_records) filter.changed_keys.insert(key);
        urgent_ids.insert(entry->second);
      }
      continue;
    }
    if (write.has_value()) add_fenced_downstreams(key, urgent_ids);
    if (!common_digest_) continue;
    if (const auto value = previous_records.find_record(key))
      accumulate_digest(*common_digest_, compute_record_digest(key, *value), -1);
    if (const auto value = context_.get_records().find_record(key))
      accumulate_digest(*common_digest_, compute_record_digest(key, *value), 1);
  }
  return urgent_ids;
}

// A fence of a host or a site is rare, and concerns an agent by records that only it reads.
void RangeSource::add_fenced_downstreams(std::string_view fence_key, std::set<DownstreamId>& ids) const {
  static const std::string address_prefix = map::make_address_blocklist_key("");
  if (filtered_downstreams_.empty()) return;
  std::optional<map::AddressRange> range;
  if (fence_key.starts_with(address_prefix)) {
    const auto parsed = map::parse_address_range(fence_key.substr(address_prefix.size()));
    if (!parsed) return;
    range = *parsed;
  }
  const auto is_fenced = [&](const map::IpAddress& address) {
    return !range || map::contains_address(*range, address);
  };
  for (const auto& [id, downstream] : filtered_downstreams_) {
    if (std::ranges::any_of(downstream->filter->addresses, is_fenced)) ids.insert(id);
  }
}

bool RangeSource::lacks_range(const Downstream& downstream) const {
  const EpochNumber epoch = history_.get_newest_epoch();
  return downstream.filter->interest &&
         (downstream.sent_epoch < epoch ||
          (downstream.sent_epoch == epoch && downstream.filter->needs_all_client_records && !downstream.is_standby()));
}

bool RangeSource::can_send_range(const Downstream& downstream) {
  const EpochNumber epoch = downstream.sent_epoch;
  if (epoch == 0 || !downstream.filter->interest) return false;
  log_.extend_to_epoch(epoch, history_);
  return log_.contains_epoch(epoch, downstream.needs_hash_check ? &downstream.cached_hash : nullptr) &&
         get_common_changes(epoch).size() <= kMaxRangeBytes;
}

Frame RangeSource::take_range(Downstream& downstream) {
  const EpochState& state = context_.upstream.get_state();
  DownstreamFilter& filter = *downstream.filter;
  pb::RelayEvent event;
  pb::RangeDelta& range = *event.mutable_range_delta();
  range.set_base_epoch(downstream.sent_epoch);
  range.set_epoch(state.epoch);
  range.set_hash(state.hash);
  range.set_parent_hash(state.parent_hash);
  range.set_proof(state.proof);
  range.set_interest_id(filter.interest->get_id());
  range.set_common_changes(get_common_changes(downstream.sent_epoch));
  if (filter.needs_all_client_records) {
    range.set_has_all_client_records(true);
    filter.interest->visit_client_records(state.records, [&](std::string_view key, std::string_view value) {
      add_write(*range.mutable_client_writes(), key, value);
      return true;
    });
  } else {
    for (const std::string& key : filter.changed_keys)
      add_write(*range.mutable_client_writes(), key, state.records.find_record(key));
  }
  // The sum comes from the map and not from the writes, so the receiver's hash fails if one of those is missing.
  if (filter.needs_all_client_records || !filter.changed_keys.empty())
    filter.interest->visit_client_records(state.records, make_digest_visitor(filter.client_digest = {}));
  Digest omitted_digest = state.records.get_section_digest(Section::kAccess);
  accumulate_digest(omitted_digest, get_common_digest(), -1);
  accumulate_digest(omitted_digest, filter.client_digest, -1);
  range.set_omitted_digest(omitted_digest.data(), omitted_digest.size());

  filter.needs_all_client_records = false;
  filter.changed_keys.clear();
  if (std::exchange(downstream.needs_hash_check, false)) downstream.first_verified_epoch = state.epoch;
  downstream.sent_epoch = state.epoch;
  return encode_event(event);
}

const std::string& RangeSource::get_common_changes(EpochNumber base_epoch) {
  if (const auto entry = common_changes_.find(base_epoch); entry != common_changes_.end()) return entry->second;
  if (common_change_bytes_ > kMaxRangeBytes) {
    common_changes_.clear();
    common_change_bytes_ = 0;
  }
  const std::string& changes = common_changes_[base_epoch] =
      encode_common_changes(log_.list_changes_after(base_epoch), context_.upstream.get_state().records);
  common_change_bytes_ += changes.size();
  return changes;
}

const Digest& RangeSource::get_common_digest() {
  if (!common_digest_)
    visit_common_access_records(context_.get_records(), make_digest_visitor(common_digest_.emplace()));
  return *common_digest_;
}

}  // namespace clustermap::feed
