# A network of any size that fits the gateway's memory

**Problem.** A file above 256 MiB could not be downloaded, and `gridse replay` needed that download to learn the states that an activation had retained. With `--part` it never asked, so it sent readings that contradicted them.

The fixed limit predates the memory check of each download, and the gateway that activates a model parses all of it anyway. So the limit is gone, and the check answers 503 with the memory that is missing.
`ModelsTest.RefusesToDownloadANetworkAboveTheSizeLimit` demanded the limit; its replacement demands the 503 with too little memory and the network with enough.

The replayer now reads `/states`, which the gateway derives from the compiled model without parsing the file. A list of differences from the cluster's file would have been smaller, but the replayed network need not be that file.
So it has every ID, and the elements that are open or have a tap.

**What remains.** A download is still parsed and formatted whole, at 8 times the file's size. Streaming the stored chunks would need a few megabytes, but gives the file as it was uploaded, without the version's states.
