#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords&, std::string_view key, const fb::Import& record, const fb::Import*) {
  REQUIRE(key == concatenate_text(map::kImportPrefix, to_view(record.id())));
  return {};
}

bool is_import_selected(const JsonValue& parameters, std::string_view value) {
  const auto* record = map::decode_record<fb::Import>(value);
  const JsonValue* closed = parameters.find_member("closed");
  return record == nullptr || closed == nullptr || record->is_closed() == (closed->number != 0);
}

Status list_imports(const Query& query) { return list_records(query, map::kImportPrefix, is_import_selected); }

Status read_import(const Query& query) {
  return read_record(query, concatenate_text(map::kImportPrefix, query.parameters.get_text("id")), "import", "id");
}

constexpr Field kImportListParameters[] = {
    kLimit, kCursor, {"closed", kBoolean, "Only imports that are closed, or open", kOptional}};
constexpr Field kImportParameters[] = {{"id", kName, "The id of the import"}};
constexpr Route kImportRoutes[] = {
    {"/v1/checkpoints", "List the progress of imports", kImportListParameters, list_imports},
    {"/v1/checkpoints/", "Show the progress of an import", kImportParameters, read_import},
};
constexpr RecordRules<fb::Import> kImportRules{
    .prefix = map::kImportPrefix, .check_record = check_record, .routes = kImportRoutes};

}  // namespace

const RecordKind kImportKind = make_record_kind<fb::Import, kImportRules>();

}  // namespace clustermap::module
