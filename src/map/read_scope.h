#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"

namespace clustermap::fb {
struct Token;
}

namespace clustermap::map {

// Replaces the name of a client or a token outside a scope. Neither can have this name.
inline constexpr std::string_view kHiddenClientName = "@other";

// What a token with `scoped_reads` sees. Every read, list and watch of records by such a token goes through this class.
// A record of the access or system section is hidden unless this class knows its kind.
class ReadScope {
 public:
  // Returns nullopt if `token` may read everything.
  static std::optional<ReadScope> find_for_token(const fb::Token& token);

  // False if the record at `key` is hidden whatever its value.
  bool may_contain_key(std::string_view key) const;
  // False if may_contain_key() alone decides, and the value is shown unchanged.
  bool depends_on_value(std::string_view key) const;
  // Whether the value also decides if the record is visible, so that a watch needs the one before a change.
  bool needs_previous_value(std::string_view key) const;
  // Whether the record of a client decides how its fences and namespaces appear. Otherwise its name does.
  bool depends_on_clients() const { return client_prefix_.empty() || !pool_ids_.empty(); }
  // Returns the value as the token sees it, or nullopt if the record is hidden. `records` is the unfiltered map that
  // has `value`. For a published record, the result depends only on published records, so it is known for past epochs.
  std::optional<std::string> filter_value(const RecordReader& records, std::string_view key,
                                          std::string_view value) const;
  // An absent client is in the scope if its name has the token's prefix, or if the token owns its fences.
  bool contains_client(const RecordReader& records, std::string_view name) const;

  const std::string& get_client_prefix() const { return client_prefix_; }
  bool operator==(const ReadScope&) const = default;

 private:
  bool contains_pool(PoolId pool_id) const;
  bool contains_client_record(std::string_view value) const;
  std::optional<std::string> filter_namespace(const RecordReader& records, std::string_view value) const;
  std::optional<std::string> filter_client(std::string_view value) const;
  bool contains_fence(const RecordReader& records, std::string_view client_name, std::string_view value) const;
  bool contains_import(std::optional<std::string_view> value) const;

  std::string token_name_;
  std::string client_prefix_;
  std::vector<PoolId> pool_ids_;  // Ascending. Empty means every pool.
};

}  // namespace clustermap::map
