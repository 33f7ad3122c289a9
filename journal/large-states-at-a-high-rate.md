# Large states at a high rate

All figures are from an Intel Xeon (Emerald Rapids) virtual machine whose memory other work kept busy. The pages were in the system's cache.

## The problem

With ten million accounts drawn evenly, release 0.5.0 stopped at 10,000 tx/s. Nearly every key was a miss: a page is read, hashed and checked, and the path to the key is planted in the trie.
[A larger cache](memory-follows-the-load.md) helps only once it is warm, and a hundred million accounts take many minutes to warm. So a miss must be cheap too, above all in what it leaves to the worker.

    GOEXPERIMENT=simd go test ./internal/engine/execute -run xx -bench Worker/backlog -benchtime 8x -accounts 10000000 -even -txs 100000

## The roofline

A miss reads 4 KiB, for about 1.4 µs from the system's cache, and hashes what its stub stands for. That is 13 µs for a whole page, and halves with each earlier load from that page. It came to 5.6 µs on average over the first three million transactions.
So 200,000 misses a second need about 1.1 cores, and from a cold disk 200,000 reads a second. None of that has to be serial.

## What was tried

The first eight blocks after a start, where nearly all keys miss, on eight cores:

| Design | Worker's µs a transaction | Processor's |
| --- | --- | --- |
| A cache of 192 MiB | 34.2 | 63.9 |
| A cache that follows the load | 21.2 | 31.8 |
| The walks and the reads on all threads, 2,048 keys at a time | 18.9 | 28.4 |
| Each thread takes whole subtrees | 15.0 | 27.7 |

Each is one run, and the last two had other work beside them at a low priority. On three cores the last two took 22.2 and 14.1 µs over 15 blocks, with the same roots. All rows already count a block's keys in a flat table, where a map made a string of each.

- **The wrong guess was that reading is the cost.** In the second row, walking to each stub twice and tracing it a third time took 14 s of the worker's 56, and reading 12.
- Sharing out the walks and the reads left the planting: 7 µs a transaction of copied paths and new nodes, each a miss of the processor's cache.
- So now the worker only divides 2,048 keys among subtrees of up to 128. Each thread has a draft of its own, whose root is one subtree after another, and borrows free places from the tree's arena. It walks, orders its pages from the disk together, reads and plants, while those paths are in its core's cache.
  The division does not depend on the number of threads, so neither does what is read.

Loading whole pages while memory is ample was not built. By arithmetic the first block would plant all ten million entries, and stall for 5 s.

## A real node falls short

A lone validator on eight cores, with its pages on a disk that other work shared, was offered 40,000 to 100,000 tx/s drawn evenly from ten million accounts. **It saved 19,000 to 23,000, and once 10,600,** on 1.5 cores, and refused the rest. It peaked at 2.8 GiB.
Its blocks are sized by the time that the last ones took, and a profile gave them about 40 µs of processor time a transaction, a quarter of it in system calls. How much was waiting for the disk was not measured.

A second run had its data folder in memory, and a later sizing of blocks. It held 30,000 tx/s with a p99 of 1.13 s, and 50,000 with 1.72 s. Offered more, it saved 42,000 to 47,000 on 2.7 cores, in 3.8 GiB.
Both runs began with a cold cache, lasted a minute, and were not audited. **So the goal of 100,000 is not reached.** Five of the eight cores were idle, and the worker's serial share is about 5 µs, so look first at how many threads the node had, and at how long the worker waits for the last of them.

At 2,000 tx/s offered for 100 s, drawn evenly from ten million accounts, a node peaked at 348 MiB. Its cores were starved by other work, and it saved 1,773 a second.

## What is left

- The index from keys to leaves grows all at once, which will stall a block for about a second at a hundred million entries. Nothing over ten million was run.
- A checkpoint sorts and merges on one goroutine, for 3.6 µs a transaction.
- A node's door reads the sender's page too, and keeps nothing of it.
- A real disk, and a memory limit below the state's size, were not timed.
