# Serving 100,000 clients

## Problem

The mesh should take 10,000 look-ups a second, and eight times that for 10 s after a verdict, with a quarter of a core and 20 Mbit/s at each auditor.
At 200 to 314 requests a look-up, each auditor would have got 7,000 to 10,000 a second, and 70,000 in the rush (calculated). [A read now makes eight](reads-without-searching.md).

`standin -lookups 10000` gives one real auditor, on one core, a 300th of those. Every request has a new connection, as if every client were a new process, and 70% of the keys are cold.
The catalog has 1.6 million items with whole copies, and the bulletin lists 2,000 providers. The machine was busy.

## The limit

The rush is 1,870 connections a second. The profile has about 65 µs of the kernel's for each: accept, read, write and close, with loopback's delivery. That is 0.12 of a core, and the proofs add 0.03.
A route is 5.5 kB and a bulletin's head 0.6 kB with its headers, so seven answers are 19 Mbit/s.

## Changes

| | rush: core; Mbit/s | otherwise |
|---|---|---|
| no clients; epochs of a minute, so the auditor's own work is above an hourly one's | 0.115; 0 | 0.10; 0 |
| two routes and six heads | 0.46; 31 | 0.18; 4.0 |
| one route for 20 s after a cutoff, shorter heads, no keep-alive, and a short path for the range | 0.38 to 0.47; 18 to 19, in three runs | 0.17 to 0.20; 3.5 |

Those four changes were measured only together. The single route is nearly all of the gain in bytes. It costs the 5% of those reads that meet a silent auditor 0.2 s.
So clients take under 0.1 of a core, and 0.27 to 0.35 in the rush. That misses the target, and is about twice the limit. What is left is spread over `net/http` and the growth of each connection's stack. A server of our own for two paths did not seem worth its risk.

Routes, bulletins and their proofs may stay in a shared cache for a second. `v1/latest` may not, since a quorum's answers to it show that no newer verdict exists.

## Overload

With 50 times the load the core was full, most requests were never served, and the rest took 0.7 to 1 s at the median. Every challenge was made, and the verdict was final 0.65 and 0.83 s after cutoff, against 0.44 to 0.62 s.
The governor and the brake did that, unchanged.

**Searches remain the danger.** A client that reads by path or runs jobs, and does not follow the verdicts, asks every auditor once after each. If all 100,000 did so within 10 s, each auditor would get 10,000 requests a second (calculated). That is the overload above.

## The gateway

Hot files by path had fallen by a third. Before each answer the client reads the state folder's record, in case another process has seen a newer verdict, and a request by path did so three times, under one lock.
It now asks only for the file's time and size, and reads it if those changed, or are too recent to tell. That took a request from 193 to 293 µs of processor time to 88 to 137. `1cde446b` takes 90 to 103.
Looking at the file outside the lock gained nothing that three runs could show, and was dropped.
Skipping the check while the clock says that no newer verdict can exist would be quicker still, and would let a slow clock take a gateway back.
