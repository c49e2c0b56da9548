# The first seal read a table file on the event loop

`test_trimming_reads_no_table_file_on_the_event_loop` failed rarely. It passed 42 runs on a loaded machine, and 9 on one core.

**Cause.** Trimming was innocent. The first seal after a start read the newest epoch's row, to continue its sample of the
records. The test sent one command to get past that read, but a command's answer leaves before its seal. The read also reaches
the file only if the relays have not yet loaded that row into the block cache, so a failure needed both delays.

**Wrong guess.** A delay of 20 ms in the event loop's reads did not reproduce it, and neither did removing that command: the
block was cached. With 150 ms added to the reads of the other threads too, the test failed at once, in `read_next_sampled_key`.

**Fix.** The Node reads the row when it starts, and the test no longer sends the command.
