#pragma once

#include <bitset>
#include <map>
#include <set>

#include "agent/environment.h"
#include "feed/admission.h"

namespace clustermap::agent {

// What a subscriber has proved and requested.
struct Reader {
  feed::Identity identity;
  bool has_own_address = false;  // Otherwise `identity.address` follows the agent's source address.
  SectionMask requested_sections = kPublishedSections;
  // Without an own address: every recent source address of the agent. A fence of any of them applies.
  std::vector<map::IpAddress> agent_addresses{};
  pb::SessionProof proof{};  // Of a daemon.

  // `addresses` ends with the current one.
  void set_agent_addresses(const std::vector<map::IpAddress>& addresses) {
    if (has_own_address) return;
    identity.address.ip = addresses.back();
    agent_addresses = addresses;
  }
};

// Returns the sections that `reader` may receive from the agent of `host`. Errors are those of
// feed::authorize_identity(), and `forbidden`.
Result<SectionMask> authorize_reader(const RecordReader& records, const Reader& reader, std::string_view host);

using SubscriberIds = std::set<SubscriberId>;

// The subscribers that have received descriptors of the current generation. A mapping outlives its connection, so a
// subscriber remains here after it has left.
class ReaderSet {
 public:
  void add_reader(SubscriberId id, const Reader& reader, SectionMask sections);
  void clear();
  size_t get_reader_count() const { return entries_.size(); }

  SubscriberIds list_readers() const;
  // Includes each reader for which `delta` can change the result of authorize_reader().
  SubscriberIds find_affected_readers(const Delta& delta) const;
  // Whether one of the readers `ids` can read a section that `records` denies it.
  bool has_unauthorized_reader(const SubscriberIds& ids, const RecordReader& records, std::string_view host) const;

 private:
  struct Entry {
    Reader reader;
    SectionMask sections = 0;
  };

  bool may_affect_any_reader(std::string_view key) const;
  void add_key(std::string key, SubscriberId id);

  // By hash of `keys_`. It spares most epochs the cache misses of a search.
  std::bitset<4096> key_filter_;
  std::map<SubscriberId, Entry> entries_;
  std::map<std::string, SubscriberIds, std::less<>> keys_;  // Of the records that name those readers.
  std::vector<map::IpAddress> addresses_;                   // Distinct.
};

}  // namespace clustermap::agent
