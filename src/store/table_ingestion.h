#pragma once

#include <rocksdb/db.h>

#include <span>

#include "store/database.h"

// Writes a batch that replaces all records as table files, which RocksDB adds in one step. The memory that this takes
// does not depend on the number of records.
namespace clustermap::store {

// `handles` is indexed by Table, and `batch.records` is present. The batch is durable on return, so every earlier write
// must already be. No other thread may write meanwhile.
rocksdb::Status ingest_batch(rocksdb::DB& database, std::span<rocksdb::ColumnFamilyHandle* const> handles,
                             const WriteBatch& batch);

// Removes what an interrupted ingest_batch() has left in the database's directory.
void remove_ingestion_files(const std::string& directory);

}  // namespace clustermap::store
