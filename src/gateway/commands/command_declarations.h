#pragma once

#include <string_view>

// What the module's declarations say about a request that the module has not parsed yet.
namespace clustermap::gateway {

// Whether the request is small and all its commands are declared as priority. The dry run has the last word.
bool is_priority_request(std::string_view body);

// Whether the request names a command with a secret field or such a field, or is not JSON and so may have one.
bool may_contain_secret(std::string_view body);

}  // namespace clustermap::gateway
