#include "module/imports.h"

#include "map/keys.h"
#include "module/bounded_records.h"
#include "module/token_scope.h"

namespace clustermap::module {
namespace {

// The collections of map::kImportPrefix and map::kImportDigestsPrefix.
constexpr std::string_view kImportCollection = "checkpoint-import";
constexpr std::string_view kDigestCollection = "checkpoint-digests";
// Together they bound the digests of all imports to 4 MiB, so that one response holds those of any import.
constexpr size_t kDigestsPerRecord = 250;
constexpr uint64_t kMaxDigestRecordCount = 2000;

void append_digests(Transaction& transaction, fb::ImportT& record, std::string_view digests) {
  while (!digests.empty()) {
    const size_t stored_count = record.applied_count % kDigestsPerRecord;
    const std::string name =
        concatenate_text(record.id, "/", map::format_key_number(record.applied_count - stored_count));
    const std::string_view stored = transaction.find_record(make_bounded_key(kDigestCollection, name)).value_or("");
    const std::string_view added = digests.substr(0, (kDigestsPerRecord - stored_count) * kCommandDigestSize);
    put_bounded_record(transaction, kDigestCollection, name,
                       concatenate_text(stored.substr(0, stored_count * kCommandDigestSize), added),
                       kMaxDigestRecordCount);
    record.applied_count += added.size() / kCommandDigestSize;
    digests.remove_prefix(added.size());
  }
}

}  // namespace

Status advance_import(Transaction& transaction, const JsonValue& batch, std::string_view principal,
                      const Caller& caller) {
  const Role role = caller.role;
  const JsonValue* step = batch.find_member(kImportField.name);
  if (step == nullptr) return {};
  if (role == Role::kReader) return make_error(kForbidden, kImportField.name, "the role reader cannot import");
  const std::string_view id = step->get_text("id");
  const std::string_view digests = step->get_text("command_digests");
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  if (digests.size() % kCommandDigestSize != 0 || !std::ranges::all_of(digests, is_printable)) {
    return make_error(kInvalidArgument, "import.command_digests", "import.command_digests must have ",
                      kCommandDigestSize, " printable ASCII characters for each command");
  }
  const auto* stored = map::find_decoded<fb::Import>(transaction, make_bounded_key(kImportCollection, id));
  fb::ImportT record = stored == nullptr ? fb::ImportT() : map::unpack_record(*stored);
  // The errors below would show the version and the principal of a checkpoint that the token cannot read.
  if (stored != nullptr && record.principal != principal && find_read_scope(caller)) {
    return make_error(kFailedPrecondition, "import.id", "import ", id,
                      " belongs to another token; another id starts a new import");
  }
  if (record.version != step->get_number("if_version")) {
    return make_error(kVersionMismatch, "import.if_version", "the checkpoint of import ", id, " has version ",
                      record.version, ", not ", step->get_number("if_version"));
  }
  // Otherwise a token could claim commands that its role forbids, and an operator's import would skip them.
  const bool is_operator = role == Role::kOperator || role == Role::kAdmin;
  if (stored != nullptr && record.principal != principal &&
      !(is_operator && (record.is_shared || step->get_number("takes_over") != 0))) {
    return make_error(kFailedPrecondition, "import.id", "import ", id, " belongs to ", record.principal,
                      "; an operator continues it by that id, and another id starts a new import");
  }
  record.version = transaction.get_header().command_index;
  if (stored == nullptr) record.first_version = record.version;
  record.id = id;
  record.source = std::string(step->get_text("source", record.source));
  record.file_digest = std::string(step->get_text("file_digest", record.file_digest));
  record.prefix_digest = std::string(step->get_text("prefix_digest", record.prefix_digest));
  record.is_closed = step->get_number("closed") != 0;
  record.principal = principal;
  record.is_shared = is_operator;
  append_digests(transaction, record, digests);
  put_bounded_record(transaction, kImportCollection, id, map::encode_record(record));
  return {};
}

}  // namespace clustermap::module
