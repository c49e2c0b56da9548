#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include "os/files.h"

namespace clustermap {

// Throws std::runtime_error with the file and the line of a syntax error.
inline toml::table parse_toml_file(const std::filesystem::path& file) try {
  return toml::parse(os::read_file(file));
} catch (const toml::parse_error& error) {
  throw std::runtime_error(
      fmt::format("{}: line {}: {}", file.string(), error.source().begin.line, error.description()));
}

}  // namespace clustermap
