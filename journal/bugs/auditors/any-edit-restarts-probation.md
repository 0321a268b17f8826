# Any edit of an item restarted the 7 days of all its copies

A release relies on copies that have been audited for 7 days, or that are read whole. The service reads at most 32 MiB an hour, so for items of 160 MB only the 7 days count. They were counted from the item's last edit.

While a copy is leaving, each outage of another holder adds a copy, which is an edit. With four other holders and two outages a month each, 85% of items have one within the week (calculated). A leaver waits for its last item, so it would have waited for weeks.

Each copy now has its own 7 days. A seeded test compares that with a model over random edits, and failed before.

A change has only an item's new record, so the holders of a week ago need its last record before then. A search of the whole chain after each verdict would read gigabytes. The search goes back only as many changes as the week had, and at least 64. That covers the edit that made a leaver's replacement. An item whose record is older waits as before.

**Left open.** A leaver is still asked to stay on for the week, though its items have all their copies within hours. Telling it so needs a count that only the service has. The copies that are added for brief outages during a move stay as a surplus.
