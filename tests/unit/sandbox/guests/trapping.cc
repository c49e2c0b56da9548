// A module that passes its activation, and then traps on every command and query.
#include <cstring>
#include <stdexcept>
#include <string>

#include "module/abi.h"

// No activation leads to an earlier format.
extern "C" CLUSTERMAP_EXPORT("record_format_5") void declare_record_format() {}

uint32_t module_invoke(uint32_t input_size) {
  namespace abi = clustermap::abi;
  std::string input(input_size, '\0');
  host_read_input(input.data());
  abi::InputHeader header;
  std::memcpy(&header, input.data(), sizeof header);
  if (header.operation < abi::Operation::kCheckMap) throw std::logic_error("this module always traps");
  return static_cast<uint32_t>(abi::Verdict::kOk);
}
