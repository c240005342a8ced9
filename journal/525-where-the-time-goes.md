# Where the night's time goes

- **Topic:** Regions

**The question that only separate machines can answer.** In the whole night at full size, how far are the job and its lag from the hardware's limits, what are the machines
doing meanwhile, and why is the last replica last? Fifteen copies of 20 GB fit neither one machine's disk nor its cores.
