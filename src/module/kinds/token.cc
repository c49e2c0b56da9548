#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords&, std::string_view key, const fb::Token& token, const fb::Token*) {
  REQUIRE(token.token_sha256()->size() == kTokenHashBytes && key == map::make_token_key(to_view(token.token_sha256())));
  REQUIRE(map::is_valid_name(to_view(token.name())) && token.role() <= fb::Role::MAX);
  return {};
}

// Ordered by name, so that no cursor contains a token's hash.
Status list_tokens(const Query& query) {
  std::map<std::string, std::string> keys_by_name;
  RETURN_IF_ERROR(
      visit_decoded<fb::Token>(query.records, map::kTokenPrefix, [&](std::string_view key, const fb::Token& token) {
        // A repair can add a second token with the same name.
        for (std::string name = token.name()->str(); !keys_by_name.emplace(name, key).second;) name += ' ';
        return Status();
      }));
  return list_selected_records(query, keys_by_name);
}

constexpr Route kTokenRoutes[] = {
    {"/v1/tokens", "List API tokens, without their hashes", kPageParameters, list_tokens}};
constexpr RecordRules<fb::Token> kTokenRules{
    .prefix = map::kTokenPrefix, .check_record = check_record, .routes = kTokenRoutes};

Status check_record(const HostRecords&, std::string_view key, const fb::Owner&, const fb::Owner*) {
  REQUIRE(map::is_valid_name(key.substr(map::kOwnerPrefix.size())));
  return {};
}

constexpr RecordRules<fb::Owner> kOwnerRules{.prefix = map::kOwnerPrefix, .check_record = check_record};

}  // namespace

const RecordKind kTokenKind = make_record_kind<fb::Token, kTokenRules>();
const RecordKind kOwnerKind = make_record_kind<fb::Owner, kOwnerRules>();

}  // namespace clustermap::module
