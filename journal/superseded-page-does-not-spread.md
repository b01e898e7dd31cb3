# A retraction that an old backup superseded did not spread

Found by the second core tester, a model, on real processes of 0.3.0.

**How it showed.** A bundle from a restored backup entered the fleet while a robot was between passes. The robot never got the retraction that the backup lacked, although its station applied it. That lasted until the operator pulled and published.

**Cause.** Only the highest version of a page travelled. A superseded page stayed in the assembler of each node that had it.

**Fix.** The driver names the superseded pages that still change the merge. The core sends each once on every link, ahead of its announcement, and hands any other authentic version of a known page to the driver.
Announcing the lower versions was rejected: a receiver cannot tell them from those of a peer that is merely behind.

Where two directories have given one index to different nodes, the lower version wins the merge. A node that is installed late from an abandoned directory could so displace one in service. A node therefore does not relay a page that clashes with the highest version on the index of a node or kind.
The first version checked only the node's own index. A tester of the fix, a model, then had a third node relay an enrolment that was never published, which locked out a robot in service,
and a kind, which renumbered the kinds beside robots of 0.3.0. `tests/cases/unpublished_node_displaces_serving_node.py` shows the first.
[A mark of publication](published-page-waits-for-pull.md) tells such a page from one that was in force.
[The other pages travel](clash-withholds-retraction.md).

**Tests.** `superseded_page_is_sent_once_on_every_link_ahead_of_the_announcement`, `lower_version_of_a_page_reaches_the_driver_if_it_is_authentic`, `relayed_pages_give_a_node_every_change_that_it_has_missed`, `page_that_would_displace_a_node_or_kind_is_not_relayed`, and `tests/cases/old_backup_undoes_retraction.py`.

**Cost.** About 9 KB per such page on every link, in each direction, until the operator has pulled and published. A change that only one installed bundle has reaches the fleet also if its version is the lower one. Nodes of 0.3.0 neither take nor relay these pages.

**Superseded.** The withholding of clashing pages and its test are gone: [every needed page is relayed](manifest-as-function-of-pages.md).
