#include "module/spelling.h"

#include "module/errors.h"
#include "module/host_records.h"

namespace clustermap::module {
namespace {

// A key continues with NAME/DAEMON_ID.
std::string make_spelling_prefix(std::string_view kind, std::string_view name) {
  std::string prefix = concatenate_text("s/x/", kind, "/", name.substr(0, name.find_last_not_of('.') + 1), "/");
  for (char& character : prefix) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return prefix;
}

}  // namespace

void append_spelling_keys(std::vector<std::string>& keys, const fb::Daemon& daemon, const fb::Daemon* other) {
  constexpr std::pair<std::string_view, const flatbuffers::String* (fb::Daemon::*)() const> kNames[] = {
      {"host", &fb::Daemon::host},
      {"rack", &fb::Daemon::rack},
      {"site", &fb::Daemon::site},
      {"device_class", &fb::Daemon::device_class}};
  for (const auto& [kind, get_name] : kNames) {
    const std::string_view name = map::to_view((daemon.*get_name)());
    if (name.empty() || (other != nullptr && map::to_view((other->*get_name)()) == name)) continue;
    keys.push_back(concatenate_text(make_spelling_prefix(kind, name), name, "/", daemon.id()));
  }
}

bool is_name_in_use(std::string_view kind, std::string_view name) {
  return HostRecords::seek_key(concatenate_text(make_spelling_prefix(kind, name), name, "/")).has_value();
}

std::optional<std::string> find_other_spelling(std::string_view kind, std::string_view name) {
  if (is_name_in_use(kind, name)) return std::nullopt;
  const std::string prefix = make_spelling_prefix(kind, name);
  const auto key = HostRecords::seek_key(prefix);
  if (!key) return std::nullopt;
  return key->substr(prefix.size(), key->rfind('/') - prefix.size());
}

}  // namespace clustermap::module
