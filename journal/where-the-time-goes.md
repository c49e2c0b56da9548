# Where the time goes in a cell

## Question

With all 260,000 subscribers of a cell and 1,000 commands/s, in which phase does release 0.5 spend the propagation time, and is it
the work, the tail or waiting? The cell has never run whole. Its 8,500 agents need about 500 GiB, and 2,200 already saturate 32
cores, so one machine cannot answer this. With two racks on each machine of 8 cores, it takes 107 machines, five members and one
for the load. With four racks, earlier costs of an agent predict saturated machines, which would measure only the test bed.
