# The site directory needed hard links

An independent review of our assumptions found it by reading (assumptions-5). On FAT or exFAT, as on a removable disk that keeps `ca.key` offline, `link` fails with EPERM.
`gridse init` then failed, and `add` and `reconfigure` failed after they had deleted the first machine's `cluster.toml`.

**Fix.** `link_or_copy_file` copies what it cannot link, with its mode, and replaces the target by a rename. Such a site needs more space: its `cluster.toml` files are quadratic in the number of machines.

**Test.** `test_site_without_hard_links.py` makes `link` fail with strace. No real FAT disk was tried.
