// A module that runs one line of its body after another against the host interface, valid or not.
// A line is an action and its arguments, separated by spaces.
#include <cassert>
#include <cstdlib>
#include <cstring>
#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "module/abi.h"

namespace clustermap {
namespace {

using Arguments = std::vector<std::string>;

volatile int zero = 0;
int counter = 0;

uint32_t parse_number(const std::string& text) { return std::strtoul(text.c_str(), nullptr, 0); }

char* parse_address(const std::string& text) { return reinterpret_cast<char*>(parse_number(text)); }

void write_response(const std::string& text) {
  const std::string item = text + ";";
  host_write_output(static_cast<uint32_t>(abi::Channel::kResponse), item.data(), item.size());
}

void get_record(const Arguments& arguments) {
  char value[256];
  const int32_t size = host_get_record(arguments[1].data(), arguments[1].size(), value, sizeof value);
  write_response(size < 0 ? "absent" : size > 256 ? std::to_string(size) : std::string(value, size));
}

void list_keys(const Arguments& arguments) {
  char found_key[abi::kMaxKeyBytes];
  for (std::string key = arguments[1];; key += '\0') {
    const int32_t size = host_seek_key(key.data(), key.size(), arguments[1].size(), found_key);
    if (size < 0) return;
    write_response(key.assign(found_key, size));
  }
}

void put_large_records(const Arguments& arguments) {
  const std::string value(parse_number(arguments[2]), 'v');
  for (uint32_t index = 0; index < parse_number(arguments[1]); ++index) {
    const std::string key = "t/" + std::to_string(index);
    host_put_record(key.data(), key.size(), value.data(), value.size());
  }
}

[[gnu::noinline]] int recurse_without_stack(int depth) {
  return depth < zero ? 0 : recurse_without_stack(depth + 1) ^ recurse_without_stack(depth + 2);
}

[[gnu::noinline]] void recurse_with_large_frame(volatile char* parent) {
  volatile char frame[4096];
  frame[zero] = *parent;
  if (zero == 0) recurse_with_large_frame(frame);
  *parent = frame[1];
}

[[gnu::noinline]] void throw_exception(const Arguments& arguments) { throw std::out_of_range(arguments[1]); }

[[gnu::noinline]] void fail_assertion(const Arguments& arguments) { assert(arguments.empty()); }

#define ACTION(name, ...) {name, [](const Arguments& arguments) { __VA_ARGS__; }}

const std::map<std::string, void (*)(const Arguments&)> kActions = {
    {"get", get_record},
    {"list", list_keys},
    {"put_large", put_large_records},
    {"throw", throw_exception},
    {"assert", fail_assertion},
    ACTION("put", host_put_record(arguments[1].data(), arguments[1].size(), arguments[2].data(), arguments[2].size())),
    ACTION("delete", host_delete_record(arguments[1].data(), arguments[1].size())),
    ACTION("add_fuel", host_add_fuel(std::strtoull(arguments[1].c_str(), nullptr, 0))),
    ACTION("declare_priority", host_declare_priority()),
    ACTION("enter_stage", host_enter_stage(parse_number(arguments[1]))),
    ACTION("raise_fault", host_raise_fault(parse_number(arguments[1]))),
    ACTION("write_output",
           host_write_output(parse_number(arguments[1]), parse_address(arguments[2]), parse_number(arguments[3]))),
    ACTION("read_input_to", host_read_input(parse_address(arguments[1]))),
    ACTION("get_to", host_get_record("t/a", 3, parse_address(arguments[1]), UINT32_MAX)),
    ACTION("seek_to", host_seek_key("t/a", 3, UINT32_MAX, parse_address(arguments[1]))),
    ACTION("get_from", host_get_record(parse_address(arguments[1]), parse_number(arguments[2]), nullptr, 0)),
    ACTION("put_from", host_put_record("t/a", 3, parse_address(arguments[1]), parse_number(arguments[2]))),
    ACTION("delete_from", host_delete_record(parse_address(arguments[1]), parse_number(arguments[2]))),
    ACTION("crash_worker", host_crash_worker()),
    ACTION("random", write_response(std::to_string(host_get_process_random()))),
    ACTION("count", write_response(std::to_string(++counter))),
    ACTION("load", write_response(std::to_string(*parse_address(arguments[1])))),
    ACTION("store", *parse_address(arguments[1]) = 1),
    ACTION("fill", std::memset(parse_address(arguments[1]), 1, parse_number(arguments[2]))),
    ACTION("grow", write_response(std::to_string(int(__builtin_wasm_memory_grow(0, parse_number(arguments[1])))))),
    ACTION("loop", for (uint32_t count = parse_number(arguments[1]); count > 0 && zero == 0; --count){}),
    ACTION("allocate", while (zero == 0) char* volatile block = new char[1 << 20]),
    ACTION("divide", zero = static_cast<int>(arguments.size()) / zero),
    ACTION("overflow", zero = INT32_MAX - zero + static_cast<int>(arguments.size())),
    ACTION("index", write_response(arguments[5])),
    ACTION("abort", std::abort()),
    ACTION("throw_integer", throw 7),
    ACTION("call", reinterpret_cast<void (*)()>(parse_number(arguments[1]))()),
    ACTION("recurse", zero = recurse_without_stack(0)),
    ACTION("recurse_large", volatile char root = 0; recurse_with_large_frame(&root)),
};

std::vector<std::string> split_text(const std::string& text, char separator) {
  std::vector<std::string> parts(1);
  for (const char character : text)
    character == separator ? void(parts.emplace_back()) : parts.back().push_back(character);
  return parts;
}

}  // namespace
}  // namespace clustermap

uint32_t module_invoke(uint32_t input_size) {
  using namespace clustermap;
  std::string input(input_size, '\0');
  host_read_input(input.data());
  abi::InputHeader header;
  std::memcpy(&header, input.data(), sizeof header);
  if (header.operation == abi::Operation::kCheckMap) {
    const bool is_valid = host_get_record("t/invalid", 9, nullptr, 0) < 0;
    return static_cast<uint32_t>(is_valid ? abi::Verdict::kOk : abi::Verdict::kInvalidMap);
  }
  for (const std::string& line : split_text(input.substr(input_size - header.body_size), '\n')) {
    const Arguments arguments = split_text(line, ' ');
    if (arguments[0] == "return") return parse_number(arguments[1]);
    kActions.at(arguments[0])(arguments);
  }
  return static_cast<uint32_t>(abi::Verdict::kOk);
}
