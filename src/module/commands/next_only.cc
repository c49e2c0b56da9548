#ifdef CLUSTERMAP_NEXT

#include "module/commands/table.h"

namespace clustermap::module {
namespace {

// Writes a blocklist entry with a field that records.fbs does not declare, as a later schema would.
Status write_extended_record(Transaction& transaction, const Command&) {
  constexpr auto kNewFieldOffset = fb::BlocklistEntry::VT_OWNER + sizeof(flatbuffers::voffset_t);
  const std::string client = "test.next_only";
  const std::string instance_id = "1";
  flatbuffers::FlatBufferBuilder builder;
  const auto client_offset = builder.CreateString(client);
  const auto instance_id_offset = builder.CreateString(instance_id);
  const auto new_value_offset = builder.CreateString("a field of the next version");
  fb::BlocklistEntryBuilder entry(builder);
  entry.add_version(transaction.get_header().command_index);
  entry.add_client(client_offset);
  entry.add_instance_id(instance_id_offset);
  builder.AddOffset(kNewFieldOffset, new_value_offset);
  return transaction.write_record(map::make_instance_blocklist_key(client, instance_id),
                                  map::finish_record(builder, entry.Finish()));
}

constexpr CommandType kNextOnlyTypes[] = {
    {.name = "test.next_only", .role = Role::kOperator, .apply_command = write_extended_record}};

}  // namespace

const CommandFamily kNextOnlyCommands{"Tests", kNextOnlyTypes};

}  // namespace clustermap::module

#endif  // CLUSTERMAP_NEXT
