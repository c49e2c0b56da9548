#pragma once

#include "module/commands/command.h"

namespace clustermap::module {

// Sets the `text` of each member to its raw key.
Status validate_instance_keys(JsonValue& value);

inline constexpr ValueType kInstanceKey =
    make_string_type("A [public key](#values), or `\"\"`", [](JsonValue& value) -> Status {
      return value.kind == JsonValue::Kind::kString && value.text.empty() ? Status() : validate_public_key(value);
    });
inline constexpr ValueType kInstanceKeys{.kind = ValueType::Kind::kDictionary,
                                         .maximum = kMaxAssignedInstanceCount,
                                         .element = &kInstanceKey,
                                         .validate_value = validate_instance_keys};

// Call after the `instance_ids` of `client` have changed. An instance that remains keeps its key unless the command's
// `instance_keys` names it, so that no assignment lifts a binding by omission.
Status update_instance_keys(Transaction& transaction, const Command& command, fb::ClientT& client);
// Fails if one of the client's own keys, with which a process may claim any unbound instance, is bound to an instance.
Status check_keys_are_distinct(const fb::ClientT& client, std::string_view field);

}  // namespace clustermap::module
