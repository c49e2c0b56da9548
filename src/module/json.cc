#include "module/json.h"

#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

#include "module/errors.h"
#include "module/map_limits.h"
#include "module/request.h"

namespace clustermap::module {
namespace {

// A batch, its list of commands, a command, and a field that is a container.
constexpr size_t kMaxDepth = 4;
constexpr size_t kMaxValueCount = 150'000;
constexpr size_t kTypicalMemberCount = 6;

// Receives the events of nlohmann::json::sax_parse.
class DocumentBuilder {
 public:
  using Kind = JsonValue::Kind;

  bool null() { return add_value(Kind::kNull); }
  bool boolean(bool value) { return add_number(Kind::kBoolean, value, 0); }
  bool number_integer(int64_t value) { return add_number(Kind::kReal, 0, static_cast<double>(value)); }
  bool number_unsigned(uint64_t value) { return add_number(Kind::kUnsigned, value, static_cast<double>(value)); }
  bool binary(nlohmann::json::binary_t&) { return false; }
  bool start_object(size_t) { return open_container(Kind::kObject); }
  bool start_array(size_t) { return open_container(Kind::kArray); }
  bool end_object() { return --depth_ < kMaxDepth; }
  bool end_array() { return end_object(); }

  // Converting a real costs more fuel than its few bytes provide, so their count and exponents are limited.
  bool number_float(double value, const std::string& text) {
    if (!add_number(Kind::kReal, 0, value)) return false;
    const bool has_exponent = text.find_first_of("eE") != std::string::npos;
    if (has_exponent && (std::abs(value) < 1e-9 || std::abs(value) > 1e19)) return fail_field("is out of range");
    return ++real_count_ <= kMaxBatchSize || fail_field("exceeds the limit of fractional numbers in one request");
  }

  bool string(const std::string& text) {
    if (!add_value(Kind::kString)) return false;
    current_->text = text;
    return true;
  }

  bool key(const std::string& text) {
    containers_[depth_ - 1]->children.reserve(kTypicalMemberCount);
    if (!add_child()) return false;
    current_->key = text;
    return true;
  }

  bool parse_error(size_t, const std::string&, const nlohmann::json::out_of_range&) {
    return fail_field("is out of range");
  }

  bool parse_error(size_t, const std::string&, const nlohmann::json::exception& exception) {
    // Omits the exception's id and the quoted input, which may be long or invalid UTF-8.
    std::string_view message = exception.what();
    message.remove_prefix(message.find(' ') + 1);
    error_ = make_error(kMalformedJson, "", "JSON ", message.substr(0, message.find("; last read")));
    return false;
  }

  Result<JsonValue> take_result() {
    if (error_) return std::move(*error_);
    return std::move(root_);
  }

 private:
  bool add_child() {
    auto& children = containers_[depth_ - 1]->children;
    if (children.size() == kMaxBatchSize) {
      --depth_;
      return fail_field(concatenate_text("has more than ", kMaxBatchSize, " elements"));
    }
    if (++value_count_ > kMaxValueCount) {
      return fail_field(concatenate_text("exceeds the limit of ", kMaxValueCount, " values in one request"));
    }
    current_ = &children.emplace_back();
    return true;
  }

  bool add_value(Kind kind) {
    if (depth_ > 0 && containers_[depth_ - 1]->kind == Kind::kArray && !add_child()) return false;
    current_->kind = kind;
    return true;
  }

  bool add_number(Kind kind, uint64_t number, double real) {
    if (!add_value(kind)) return false;
    current_->number = number;
    current_->real = real;
    return true;
  }

  bool open_container(Kind kind) {
    if (depth_ == kMaxDepth) return fail_field("is nested too deeply");
    if (!add_value(kind)) return false;
    containers_[depth_++] = current_;
    return true;
  }

  // Returns the key of the member that is being parsed in the container at `depth`.
  std::string_view get_open_key(size_t depth) const {
    if (depth >= depth_ || containers_[depth]->children.empty()) return {};
    return truncate_input(containers_[depth]->children.back().key);
  }

  bool fail_field(std::string_view problem) {
    std::string_view field = get_open_key(0);
    if (field == "commands" && !get_open_key(2).empty()) {
      field = get_open_key(2);
      set_batch_index(containers_[1]->children.size() - 1);
    }
    error_ = make_error(kInvalidArgument, field, field.empty() ? "the body" : field, " ", problem);
    return false;
  }

  JsonValue root_;
  JsonValue* current_ = &root_;
  std::array<JsonValue*, kMaxDepth> containers_{};
  size_t depth_ = 0;
  size_t value_count_ = 0;
  size_t real_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace

Result<JsonValue> parse_json(std::string_view body) {
  // The library would treat a NUL byte as the end of the input.
  if (const size_t offset = body.find('\0'); offset != std::string_view::npos) {
    return make_error(kMalformedJson, "", "the body must be JSON in UTF-8, but has a NUL byte at offset ", offset);
  }
  DocumentBuilder builder;
  nlohmann::json::sax_parse(body.data(), body.data() + body.size(), &builder);
  return builder.take_result();
}

}  // namespace clustermap::module
