# S13: the conversion misread CRUSH trees and rules

**Found by** models testing the operator's tools, and following public reports about Ceph.

**Symptom.** A host below two roots lost its rack, and the balancer put two copies there. Counts for each site and stretch mode vanished
without a note. Dumps of Jewel were refused for a missing key.

**Cause.** The shortest path to an OSD won. Two fixed lists of type names gave the levels, and only some shapes of a rule had a note.

**Fix.** `ceph_topology.py` keeps every path, takes each level from any of them, and lists contradictions. It scores each pair of types
that the tree permits as rack and site: first by the rules that pools use, then by their conventional names. `ceph_rules.py` counts the
copies of each step as CRUSH does, and lists each grouping, count, domain and primary that the pool's fields do not keep. A pool of
Jewel finds its rule by rule set, type and size. A PG that has not peered is refused, since its acting set may be empty disks.

**Cost.** More notes. The only real fixture is from Pacific; the tests edit it into the other formats, which were compared with Ceph's source.

**Test.** In `test_ceph_conversion.py`: `test_host_below_several_roots_keeps_its_rack`, `test_tree_orders_the_bucket_types`,
`test_rule_keeps_or_lists_each_property`, `test_stretch_mode_is_listed` and `test_dumps_of_jewel`.
