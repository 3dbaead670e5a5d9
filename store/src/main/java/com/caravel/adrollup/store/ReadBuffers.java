package com.caravel.adrollup.store;

import com.caravel.adrollup.store.column.BlockCache;

/**
 * One thread's cache of the last verified block of each column. Create one per task and use it for
 * any number of scans. It allocates on demand, up to about 16 KB per column.
 */
public final class ReadBuffers extends BlockCache {}
