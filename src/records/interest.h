#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "records/record_set.h"

// A filtered map has the topology and pools sections, and only a part of the access section. A *client record* is a
// client's own record or a fence of one of its instances. A namespace counts as a record of no client, because a
// client's own record repeats its attachments. Every other published record is *common*. A filtered map has all common
// records, and the client records of the clients that its interest names.
namespace clustermap {

// The sections that a filtered map has completely.
inline constexpr SectionMask kFilteredSections = to_mask(Section::kTopology) | to_mask(Section::kPools);
// The name follows. In a fence's key, a slash ends it.
inline constexpr std::string_view kClientRecordPrefix = "a/client/";
inline constexpr std::string_view kInstanceFencePrefix = "a/block/instance/";
inline constexpr std::string_view kNamespaceRecordPrefix = "a/namespace/";

// Returns nullopt for a common record, and an empty name, which no Interest contains, for a namespace.
std::optional<std::string_view> find_client_name(std::string_view key);

// An immutable set of client names.
class Interest {
 public:
  // A request with this many bytes of names, counting kNameOverheadBytes for each, fits in an agent's frame.
  static constexpr size_t kMaxBytes = 60'000;
  static constexpr size_t kNameOverheadBytes = 3;

  explicit Interest(std::vector<std::string> client_names = {});

  // Sorted and distinct.
  const std::vector<std::string>& get_client_names() const { return client_names_; }
  // A hash of the names. Never 0.
  uint64_t get_id() const { return id_; }
  bool contains_client(std::string_view name) const;
  // Whether a filtered map has the record `key`, if that exists.
  bool contains_key(std::string_view key) const;
  // Visits the client records of these clients.
  void visit_client_records(const RecordReader& records, const RecordReader::Visitor& visitor) const;

 private:
  std::vector<std::string> client_names_;
  uint64_t id_;
};

// Null stands for the whole map.
using InterestPtr = std::shared_ptr<const Interest>;

// Returns 0 for the whole map.
inline uint64_t get_interest_id(const InterestPtr& interest) { return interest ? interest->get_id() : 0; }

// Returns the least key after the client records that have the same prefix as `client_key`.
std::string_view skip_client_records(std::string_view client_key);
// Visits the common records of the access section, without reading the client records.
void visit_common_access_records(const RecordReader& records, const RecordReader::Visitor& visitor);

// Returns the records of a filtered map. They share the memory of the complete sections with `records`.
RecordSet filter_records(const RecordSet& records, const Interest& interest);

}  // namespace clustermap
