#include "module/commands/instance_keys.h"

#include <algorithm>

#include "map/access.h"
#include "module/commands/feature.h"

namespace clustermap::module {
namespace {

std::string_view view_key_bytes(const std::vector<uint8_t>& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// The process that holds the key of another instance, such as the one that this command fences, could claim this one.
Status check_key_is_unused(const fb::ClientT& client, std::string_view instance_id, std::string_view public_key) {
  for (const auto& binding : client.instance_keys) {
    if (binding->instance_id == instance_id || view_key_bytes(binding->public_key) != public_key) continue;
    return make_error(kInvalidArgument, "instance_keys", "the key of instance ", instance_id, " is that of instance ",
                      binding->instance_id, "; generate one for each instance");
  }
  return {};
}

}  // namespace

Status validate_instance_keys(JsonValue& value) {
  if (value.kind != JsonValue::Kind::kObject || value.children.size() > kMaxAssignedInstanceCount)
    return make_value_error("an object with the public keys of at most ", kMaxAssignedInstanceCount, " instances");
  for (JsonValue& member : value.children) {
    if (!map::is_valid_name(member.key))
      return make_error(kInvalidArgument, "", "has a key that is not a valid instance id");
    if (std::ranges::count(value.children, member.key, &JsonValue::key) > 1)
      return make_error(kInvalidArgument, "", "has the duplicate key ", member.key);
    if (!validate_value(member, kInstanceKey)) {
      return make_error(kInvalidArgument, "", "must map instance ", member.key,
                        " to an Ed25519 public key in base64 that is not of small order, or to \"\"");
    }
  }
  return {};
}

Status update_instance_keys(Transaction& transaction, const Command& command, fb::ClientT& client) {
  const auto is_assigned = [&](std::string_view id) { return std::ranges::count(client.instance_ids, id) > 0; };
  if (const JsonValue* keys = command.fields.find_member("instance_keys")) {
    for (const JsonValue& member : keys->children) {
      if (!is_assigned(member.key))
        return make_error(kInvalidArgument, "instance_keys", "instance ", member.key, " is not in instance_ids");
      RETURN_IF_ERROR(check_key_is_unused(client, member.key, member.text));
    }
    for (const JsonValue& member : keys->children) {
      // The first check was against the previous bindings, and this one includes those of the command.
      RETURN_IF_ERROR(check_key_is_unused(client, member.key, member.text));
      std::erase_if(client.instance_keys, [&](const auto& binding) { return binding->instance_id == member.key; });
      if (member.text.empty()) continue;
      RETURN_IF_ERROR(require_feature(transaction, command, Feature::kInstanceKeys));
      fb::InstanceKeyT& binding = *client.instance_keys.emplace_back(std::make_unique<fb::InstanceKeyT>());
      binding.instance_id = member.key;
      binding.public_key.assign(member.text.begin(), member.text.end());
    }
  }
  std::erase_if(client.instance_keys, [&](const auto& binding) { return !is_assigned(binding->instance_id); });
  std::ranges::sort(client.instance_keys, {}, [](const auto& binding) -> const auto& { return binding->instance_id; });
  return check_keys_are_distinct(client, "instance_keys");
}

Status check_keys_are_distinct(const fb::ClientT& client, std::string_view field) {
  const std::string_view client_keys = view_key_bytes(client.public_keys);
  for (const auto& binding : client.instance_keys) {
    for (size_t offset = 0; offset < client_keys.size(); offset += map::kPublicKeySize) {
      if (client_keys.substr(offset, map::kPublicKeySize) != view_key_bytes(binding->public_key)) continue;
      return make_error(kInvalidArgument, field, "the key of instance ", binding->instance_id,
                        " would also be one of the public_keys of client ", client.name);
    }
  }
  return {};
}

}  // namespace clustermap::module
